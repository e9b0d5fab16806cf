package main

import (
	"encoding/json"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tidewater"
	"tidewater/internal/base/op"
)

// maxPutInput is far more than a record can take, however it is indented.
const maxPutInput = 16 << 20

func putCommand(a *app) *cobra.Command {
	var options tidewater.CommitOptions
	cmd := &cobra.Command{
		Use:   "put RECORD",
		Short: "Create or replace one record",
		Long: `Put creates a record, or replaces it as a whole, and prints the commit's root.
RECORD is a JSON object with an occurrenceID, a file that holds one, or - for
stdin. Put reads nothing from the atlas, so it always works offline. Only with
--root, on a root from before the last sync, must its records be in reach.

A field that RECORD lacks is removed. If another member sets it meanwhile, that is
a conflict.`,
		Example: `  tidewater put '{"occurrenceID":"haul-7/1","scientificName":"Gadus morhua"}'`,
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			raw, err := a.readRecord(args[0])
			if err != nil {
				return err
			}
			var doc json.RawMessage
			if err := json.Unmarshal(raw, &doc); err != nil {
				return op.BadInput("the record is not one JSON object: %w", err)
			}
			return a.commitEdits([]edit{{Op: "put", Doc: doc}}, options)
		},
	}
	addCommitFlags(cmd, &options)
	return cmd
}

func (a *app) readRecord(arg string) ([]byte, error) {
	if strings.HasPrefix(strings.TrimSpace(arg), "{") {
		return []byte(arg), nil
	}
	in, err := a.openInput(arg)
	if err != nil {
		return nil, err
	}
	defer in.Close()
	raw, err := io.ReadAll(io.LimitReader(in.r, maxPutInput+1))
	if len(raw) > maxPutInput {
		return nil, op.BadInput("%s is too large for one record; use import for many", arg)
	}
	return raw, err
}
