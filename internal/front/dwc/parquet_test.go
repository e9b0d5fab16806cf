package dwc

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/paulmach/orb"
	"github.com/paulmach/orb/encoding/wkb"

	"tidewater/internal/front/rawtable"
)

type parquetFact struct {
	Type   string    `parquet:"measurementType"`
	Values []float64 `parquet:"values,list"`
}

type parquetOccurrence struct {
	ID           int64            `parquet:"occurrenceid"`
	Date         time.Time        `parquet:"eventdate,timestamp(millisecond)"`
	Day          int32            `parquet:"dateIdentified,date"`
	Spark        deprecated.Int96 `parquet:"modified"`
	Depth        int32            `parquet:"maximumDepthInMeters,decimal(2:9)"`
	Count        *string          `parquet:"individualCount"`
	Weight       float32          `parquet:"weight"`
	Big          uint64           `parquet:"big"`
	Tags         []string         `parquet:"tags"`
	Measurements []parquetFact    `parquet:"measurements,list"`
	Geometry     []byte           `parquet:"geometry"`
}

func parquetSample(t testing.TB) string {
	var b bytes.Buffer
	when := time.Date(2020, 5, 1, 12, 0, 0, 5e8, time.UTC)
	spark := deprecated.Int96{1e9, 0, 2440589}
	must(t, parquet.Write(&b, []parquetOccurrence{
		{ID: 1, Date: when, Day: 1, Spark: spark, Depth: -1250, Count: new("3"), Weight: 0.1, Big: math.MaxUint64, Tags: []string{"a", "b"},
			Measurements: []parquetFact{{"none", nil}, {"two", []float64{1, 2.5}}}, Geometry: wkb.MustMarshal(orb.Point{5.25, 60})},
		{ID: 2, Date: when, Spark: spark, Weight: float32(math.NaN()), Geometry: wkb.MustMarshal(orb.LineString{{0, 0}, {1, 1}})},
	}, parquet.KeyValueMetadata("geo", `{"primary_column":"geometry","columns":{"geometry":{"encoding":"WKB"}}}`)))
	return b.String()
}

func TestParquetTypes(t *testing.T) {
	const common = `"eventDate":"2020-05-01T12:00:00.5Z","modified":"1970-01-02T00:00:01Z"`
	for name, content := range map[string]string{"a.parquet": parquetSample(t), "a.gz": gzipped(t, parquetSample(t))} {
		got, _ := converted(t, writeFile(t, name, content), Options{})
		wantRecords(t, got,
			`{"occurrenceID":"1",`+common+`,"dateIdentified":"1970-01-02","maximumDepthInMeters":-12.50,"individualCount":3,"weight":0.1,
			  "big":18446744073709551615,"tags":["a","b"],"decimalLongitude":5.25,"decimalLatitude":60,
			  "measurements":[{"measurementType":"none","values":[]},{"measurementType":"two","values":[1,2.5]}]}`,
			`{"occurrenceID":"2",`+common+`,"dateIdentified":"1970-01-01","maximumDepthInMeters":0.00,"big":0,"footprintWKT":"LINESTRING(0 0,1 1)"}`)
	}
}

func TestADamagedParquetFileTakesLittleMemory(t *testing.T) {
	sample := parquetSample(t)
	footer := len(sample) - 8 - int(binary.LittleEndian.Uint32([]byte(sample[len(sample)-8:])))
	damaged := []string{
		// The schema follows the version. Here it claims 32 million columns.
		sample[:footer+3] + "\xfc\x80\x80\x80\x10" + sample[footer+8:],
		// The first page claims to unpack to a gigabyte.
		sample[:7] + "\xfe\xff\xff\xff\x07" + sample[12:],
	}
	for at := 4; at < len(sample)-13; at += 7 {
		damaged = append(damaged, sample[:at]+"\xfc\x80\x80\x80\x02"+sample[at+5:])
	}
	for i, content := range damaged {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		checkAnyInput(t, formatParquet, content)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > rawtable.MaxPage+64<<20 {
			t.Fatalf("damaged file %d took %d MiB", i, (after.TotalAlloc-before.TotalAlloc)>>20)
		}
	}
}

// The ids are those that earlier builds made of these files, while they misread them.
func TestParquetFromOtherWritersIsReadAsMeantOrRefused(t *testing.T) {
	for _, c := range []struct {
		file, refusal string
		leaveOut      map[string]string
		want          string
	}{
		{file: "duckdb", want: `{"occurrenceID":"duckdb:048832e05fa81269","scientificName":"Gadus","eventDate":"Infinity","since":"-Infinity","ratio":"Infinity",
			"eventTime":"24:00:00","decimalLongitude":3,"decimalLatitude":55,"footprintWKB":"AekDAAAAAAAAAAAIQAAAAAAAgEtAAAAAAAAAJMA="}`},
		{file: "hyparquet", want: `{"occurrenceID":"hyparquet:bcae9ef257ce5d37","scientificName":"Abra Müller","weight":1.5,"decimalLongitude":3,"decimalLatitude":55}`},
		{file: "arrow-go", want: `{"occurrenceID":"a","a":"2020-05-01T12:00:00.123456789Z","b":"1903-02-01T06:00:00Z"}`},
		{file: "arrow-rs", refusal: "eventDate is the number 1588334400"},
		{file: "variant", refusal: `column "a" holds variants`},
		{file: "parquetjs", refusal: `column "soak" holds intervals`},
		{file: "parquetjs", leaveOut: map[string]string{"soak": ""}, refusal: `column "notes" holds BSON`},
		{file: "parquetjs", leaveOut: map[string]string{"soak": "", "notes": ""}, want: `{"occurrenceID":"a","catch":{"lengths":[1,2]},"list":[{"haul":1},{"haul":2}]}`},
	} {
		t.Run(c.file, func(t *testing.T) {
			path, o := "testdata/parquet/"+c.file+".parquet", Options{Map: c.leaveOut}
			if c.refusal == "" {
				got, _ := converted(t, path, o)
				wantRecords(t, got, c.want)
				return
			}
			content, err := os.ReadFile(path)
			must(t, err)
			refused(t, "a.parquet", string(content), o, c.refusal)
		})
	}
}

func TestAnIDThatWasMadeOfTheTime24StaysTheSame(t *testing.T) {
	var out strings.Builder
	_, err := Convert(t.Context(), "testdata/parquet/duckdb.parquet", Options{IDColumns: []string{"eventTime"}}, &out)
	if err != nil || !strings.Contains(out.String(), `"duckdb:00:00:00"`) {
		t.Errorf("it gives %s, %v", &out, err)
	}
}
