package dwc

import (
	"cmp"
	"io/fs"
	"path"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/front/rawtable"
	"tidewater/internal/model/spelling"
)

// The usual names of a workbook's parts, which count where no relationship names another (ECMA-376, part 2).
const (
	workbookFile = "xl/workbook.xml"
	stylesFile   = "xl/styles.xml"
	stringsFile  = "xl/sharedStrings.xml"
)

// A workbook is what the cells of a sheet refer to.
type workbook struct {
	sheetFile  string
	strings    []string
	formats    []*numberFormat // by style
	plainIDs   bool            // ids see its dates as numbers, as its styles have an unusual name
	dayZero    time.Time
	leap1900   bool // its days are counted as Excel does, with a 29 February 1900
	toCompute  bool
	sheets     []string
	sheetFiles []string // of those
}

// related returns the parts that one refers to, or that the package does for "", by id and by the last word of their type.
func related(files fs.FS, part string) (byID, byType map[string]string, err error) {
	var links struct {
		All []struct {
			ID     string `xml:"Id,attr"`
			Type   string `xml:"Type,attr"`
			Target string `xml:"Target,attr"`
		} `xml:"Relationship"`
	}
	dir, name := path.Split(part)
	err = rawtable.ReadXML(files, path.Join(dir, "_rels", name+".rels"), &links)
	byID, byType = map[string]string{}, map[string]string{}
	for _, link := range links.All {
		target := strings.ReplaceAll(link.Target, `\`, "/")
		if !path.IsAbs(target) {
			target = path.Join("/", dir, target)
		}
		byID[link.ID], byType[path.Base(link.Type)] = target[1:], target[1:]
	}
	return byID, byType, err
}

// findPart returns the file of the first of some parts that there is, or "". Their names are addresses, and have no case.
func findPart(files fs.FS, names ...string) string {
	for _, name := range names {
		if file, ok := locate(files, ".", name); ok && name != "" {
			return file
		}
	}
	return ""
}

// mainPart returns the part that lists a workbook's sheets, or "" if the files are no workbook.
func mainPart(files fs.FS) string {
	_, byType, _ := related(files, "") // without them, the usual name counts
	return findPart(files, byType["officeDocument"], workbookFile)
}

type workbookIndex struct {
	Properties struct {
		From1904 bool `xml:"date1904,attr"`
	} `xml:"workbookPr"`
	Program struct {
		Name string `xml:"appName,attr"`
	} `xml:"fileVersion"`
	Calculation struct {
		OnLoad bool `xml:"fullCalcOnLoad,attr"`
	} `xml:"calcPr"`
	Sheets []struct {
		Name string `xml:"name,attr"`
		Link string `xml:"id,attr"`
	} `xml:"sheets>sheet"`
}

// sheetName returns the name of the sheet to read. If the workbook is damaged, reading it will say so.
func (t workbookTable) sheetName() string {
	if names := t.sheetNames(); t.sheet == "" && len(names) > 0 {
		return names[0]
	}
	return t.sheet
}

func (t workbookTable) sheetNames() (names []string) {
	var index workbookIndex
	if rawtable.ReadXML(t.files, mainPart(t.files), &index) != nil {
		return nil
	}
	for _, sheet := range index.Sheets {
		names = append(names, sheet.Name)
	}
	return names
}

func (t workbookTable) open() (workbook, error) {
	var index workbookIndex
	book, main := workbook{dayZero: spelling.DayZero}, cmp.Or(mainPart(t.files), workbookFile)
	byID, byType, err := related(t.files, main)
	if err := cmp.Or(rawtable.ReadXML(t.files, main, &index), err); err != nil {
		return book, op.BadInput("%s is not a workbook that can be read (%w); try saving the sheet as CSV", t.file, err)
	}
	// LibreOffice and GDAL call themselves Calc, and keep to the calendar.
	book.leap1900, book.toCompute = index.Program.Name != "Calc", index.Calculation.OnLoad
	if index.Properties.From1904 {
		book.dayZero = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	for i, sheet := range index.Sheets {
		book.sheets, book.sheetFiles = append(book.sheets, sheet.Name), append(book.sheetFiles, byID[sheet.Link])
		if sheet.Name == t.sheet || t.sheet == "" && i == 0 {
			book.sheetFile = byID[sheet.Link]
		}
	}
	if book.sheetFile == "" {
		return book, op.BadInput("%s has no sheet %q; choose one of %q", t.file, t.sheet, book.sheets)
	}
	if file := findPart(t.files, byType["styles"], stylesFile); file != "" {
		book.formats, err = t.numberFormats(file)
		book.plainIDs = main == workbookFile && !exists(t.files, stylesFile)
	}
	if file := findPart(t.files, byType["sharedStrings"], stringsFile); file != "" && err == nil {
		book.strings, err = t.sharedStrings(file)
	}
	return book, err
}

func (t workbookTable) sharedStrings(file string) (all []string, err error) {
	size := 0
	err = eachElement(t, file, []string{"si"}, func(text richText) error {
		all = append(all, text.String())
		if size += len(text.String()) + 16; size > rawtable.MaxStrings {
			return op.BadInput("%s has more than 256 MiB of text; save the sheet as CSV", t.file)
		}
		return nil
	})
	return all, err
}

func (t workbookTable) numberFormats(file string) ([]*numberFormat, error) {
	type format struct {
		ID   int    `xml:"numFmtId,attr"`
		Code string `xml:"formatCode,attr"`
	}
	var styles struct {
		Own   []format `xml:"numFmts>numFmt"`
		Cells []format `xml:"cellXfs>xf"`
	}
	if err := rawtable.ReadXML(t.files, file, &styles); err != nil {
		return nil, op.BadInput("%s: its styles: %w", t.file, err)
	}
	codes, parsed := map[int]string{}, map[int]*numberFormat{}
	for _, f := range styles.Own {
		codes[f.ID] = f.Code
	}
	all := make([]*numberFormat, len(styles.Cells))
	for i, f := range styles.Cells {
		if parsed[f.ID] == nil {
			parsed[f.ID] = new(parseNumberFormat(cmp.Or(codes[f.ID], standardFormat(f.ID))))
		}
		all[i] = parsed[f.ID]
	}
	return all, nil
}
