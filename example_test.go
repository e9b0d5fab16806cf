package tidewater_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"tidewater"
)

// A peer by itself is an embedded database in which every root can be queried.
func Example() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "atlas")
	check(err)
	defer os.RemoveAll(dir)
	peer, err := tidewater.Init(dir, 0, tidewater.Options{})
	check(err)
	defer peer.Close()

	haul := `{"occurrenceID":"haul-1","scientificName":"Gadus morhua","individualCount":10}`
	imported, err := peer.Import(ctx, strings.NewReader(haul), tidewater.ImportOptions{})
	check(err)
	recount := `{"op":"patch","id":"haul-1","set":{"individualCount":12}}`
	_, err = peer.Commit(ctx, strings.NewReader(recount), tidewater.CommitOptions{Message: "Recount"})
	check(err)

	cod := tidewater.Query{Filter: tidewater.Filter{Species: []string{"Gadus morhua"}}, Fields: []string{"individualCount"}}
	_, err = peer.Query(ctx, cod, os.Stdout)
	check(err)
	cod.Root = imported.Root
	_, err = peer.Query(ctx, cod, os.Stdout)
	check(err)
	// Output:
	// {"individualCount":12}
	// {"individualCount":10}
}

// Commits on the same parent are concurrent. They merge to one root in either order.
func ExamplePeer_Merge() {
	ctx := context.Background()
	dir, err := os.MkdirTemp("", "atlas")
	check(err)
	defer os.RemoveAll(dir)
	peer, err := tidewater.Init(dir, 0, tidewater.Options{})
	check(err)
	defer peer.Close()

	commit := func(parent, edit string) string {
		c, err := peer.Commit(ctx, strings.NewReader(edit), tidewater.CommitOptions{Parent: parent})
		check(err)
		return c.Root
	}
	base := commit("", `{"op":"put","doc":{"occurrenceID":"a"}}`)
	left := commit(base, `{"op":"patch","id":"a","set":{"sex":"female"}}`)
	right := commit(base, `{"op":"patch","id":"a","set":{"lifeStage":"adult"}}`)

	one, err := peer.Merge(ctx, []string{left, right})
	check(err)
	other, err := peer.Merge(ctx, []string{right, left})
	check(err)
	record, err := peer.Get(ctx, "a", one)
	check(err)
	fmt.Println(one == other, string(record.Doc))
	// Output: true {"occurrenceID":"a","sex":"female","lifeStage":"adult"}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
