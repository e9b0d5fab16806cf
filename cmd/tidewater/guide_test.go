package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tidewater/test/testnet"
)

// A guide is a page of the manual, and the folder in which its examples are run. That has the North Sea survey.
type guide struct {
	t         *testing.T
	page, dir string
}

func openGuide(t *testing.T, name string) guide {
	const survey = "dwca-nsbs-v1.6.zip"
	page, err := os.ReadFile("../../docs/" + name)
	archive, errArchive := os.ReadFile("../../internal/front/dwc/testdata/" + survey)
	dir := t.TempDir()
	if err != nil || errArchive != nil || os.WriteFile(filepath.Join(dir, survey), archive, 0o600) != nil {
		t.Fatal(err, errArchive)
	}
	return guide{t, string(page), dir}
}

// blocks returns the page's code in one language. Each starts with a newline.
func (g guide) blocks(language string) (blocks []string) {
	for _, block := range regexp.MustCompile("(?s)```"+language+"(\n.*?)\n```").FindAllStringSubmatch(g.page, -1) {
		blocks = append(blocks, block[1])
	}
	return blocks
}

// run runs a block's commands, and counts them. One starts with "$ ", and goes on to the end of its quotes or its
// here-document. The lines after it must be in its output, with … for any text.
func (g guide) run(block string) (ran int) {
	example := regexp.MustCompile(`(?s)^((?:[^\n]*<<EOF\n.*?\nEOF|'[^']*'|[^\n])+)\n?(.*)`)
	for _, text := range strings.Split(block, "\n$ ")[1:] {
		parts := example.FindStringSubmatch(text)
		cmd := exec.Command("sh", "-c", parts[1])
		cmd.Dir, cmd.Env = g.dir, append(cmd.Environ(), "no_proxy=127.0.0.1", "TIDEWATER_DIR=")
		out, err := cmd.CombinedOutput()
		want := regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(parts[2]), "…", ".*"))
		if ran++; err != nil || !want.Match(out) {
			g.t.Fatalf("$ %s\n%s\n%v; want\n%s", parts[1], out, err, parts[2])
		}
	}
	return ran
}

func TestReadme(t *testing.T) {
	t.Parallel()
	g := openGuide(t, "../README.md")
	if ran := g.run(strings.ReplaceAll(g.blocks("console")[0], "internal/front/dwc/testdata/", "")); ran < 6 {
		t.Errorf("only %d examples were found", ran)
	}
}

// The cruise starts and stops its station as a job of the reader's shell. The test does that part itself, on a free port.
func TestWorkedCruise(t *testing.T) {
	t.Parallel()
	const (
		usual = "127.0.0.1:7400"
		start = "tidewater --dir harbour serve --listen " + usual + " 2> harbour.log &\nready " + usual + " …"
		stop  = "kill $!; wait"
	)
	free := testnet.Listen()
	free.Close()
	g, ran, address := openGuide(t, "crew.md"), 0, free.Addr().String()
	var station *server
	for _, text := range strings.Split(strings.Join(g.blocks("console"), ""), "\n$ ")[1:] {
		switch text {
		case start:
			station = folder{t, filepath.Join(g.dir, "harbour")}.serve("--listen", address)
		case stop:
			if err := station.stop(); err != nil {
				t.Fatal(err)
			}
		default:
			ran += g.run("\n$ " + strings.ReplaceAll(text, usual, address))
		}
	}
	if ran < 24 {
		t.Errorf("only %d examples were found", ran)
	}
}

func TestAnalystsGuide(t *testing.T) {
	t.Parallel()
	const usual = "http://127.0.0.1:8080"
	g, ran, api := openGuide(t, "analysis.md"), 0, ""
	for _, block := range g.blocks("console") {
		if strings.Contains(block, usual) && api == "" {
			ready := folder{t, filepath.Join(g.dir, ".tidewater")}.serve("--api", "127.0.0.1:0").ready
			api = "http://" + strings.TrimPrefix(ready[len(ready)-1], "api=")
		}
		ran += g.run(strings.ReplaceAll(block, usual, api))
	}
	if ran < 11 {
		t.Errorf("only %d examples were found", ran)
	}
	t.Run("duckdb", func(t *testing.T) {
		if _, err := exec.LookPath("duckdb"); err != nil {
			t.Skip("SKIPPED: duckdb is not installed")
		}
		// It is given the file, as it would download an extension to read the address.
		sql, g := g.blocks("sql")[0], guide{t, g.page, g.dir}
		address := regexp.MustCompile(usual + `[^']*`).FindString(sql)
		if err := os.WriteFile(filepath.Join(g.dir, "example.sql"), []byte(strings.Replace(sql, address, "read.parquet", 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		g.run("\n$ curl -so read.parquet '" + strings.Replace(address, usual, api, 1) + "'\n$ duckdb -csv <example.sql\nAbra alba,587.700000")
	})
}
