// Embed is a program of another module that holds a Tidewater peer. It makes an atlas in the folder that it is given,
// adds a record, and prints the cod.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"strings"

	"tidewater"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: embed FOLDER")
	}
	if err := run(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, folder string) (err error) {
	peer, err := tidewater.Init(folder, tidewater.DefaultSegmentBits, tidewater.Options{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, peer.Close()) }()

	edit := `{"op":"put","doc":{"occurrenceID":"haul-1","scientificName":"Gadus morhua"}}`
	if _, err := peer.Commit(ctx, strings.NewReader(edit), tidewater.CommitOptions{}); err != nil {
		return err
	}
	_, err = peer.Query(ctx, tidewater.Query{Filter: tidewater.Filter{Species: []string{"Gadus morhua"}}}, os.Stdout)
	return err
}
