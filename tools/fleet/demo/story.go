//go:build unix

package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/tools/internal/fleet"
	"tidewater/tools/internal/oracle"
	"tidewater/tools/internal/survey"
)

// The record that both boats correct. Its id sorts after the generated ones, and it has no
// place, so the queries that are checked against the model never meet it.
const (
	disputedID = "~demo:sighting"
	disputed   = `{"op":"put","doc":{"occurrenceID":"` + disputedID + `","scientificName":"Gadus morhua","individualCount":10}}`
	byPetrel   = `{"op":"patch","id":"` + disputedID + `","set":{"individualCount":12,"lifeStage":"adult"}}`
	byOther    = `{"op":"patch","id":"` + disputedID + `","set":{"individualCount":14,"sex":"female"}}`
)

func disputedOnly() survey.Filter { return survey.Filter{IDFrom: disputedID, IDTo: disputedID + "!"} }

func (d *demo) found(ctx context.Context) error {
	d.chapter(fmt.Sprintf("%d shore stations, each a process with its own folder, found an atlas", stations))
	if err := d.shore.Found(ctx, segmentBits); err != nil {
		return err
	}
	start := time.Now()
	if _, err := d.shore[0].Commit(ctx, []byte(disputed)); err != nil {
		return err
	}
	if err := d.shore.Load(ctx, d.world, func(int64) {}); err != nil {
		return err
	}
	root, err := d.shore.AwaitReplicated(ctx, time.Minute)
	if err != nil {
		return err
	}
	say("%d generated survey records, imported at all stations at once, settle in %s as root %.12s.", d.world.Records, since(start), root)
	for _, p := range d.shore {
		status, err := p.Do(ctx, "status")
		if err != nil {
			return err
		}
		say("%s at %s holds %s.", p.Name(), p.Addr(), size(status.DiskBytes))
		d.atlasBytes += status.DiskBytes / copies
	}
	return nil
}

func (d *demo) coldQuery(ctx context.Context) error {
	d.chapter("Two boats join with no data, and one asks for an area")
	for i, p := range d.boats {
		if err := p.Enrol(ctx, d.shore[0], d.shore[i].Addr()); err != nil {
			return err
		}
	}
	if err := d.boats.Sync(ctx); err != nil {
		return err
	}
	if err := d.ask(ctx, d.petrel, oracle.Held{0, 0}, survey.ShapeBox); err != nil {
		return err
	}
	status, err := d.petrel.Do(ctx, "status")
	if err != nil {
		return err
	}
	say("Its disk now has %s: %.1f%% of one copy of the atlas (%s).", size(status.DiskBytes), 100*float64(status.DiskBytes)/float64(d.atlasBytes), size(d.atlasBytes))
	return nil
}

// ask makes a query of a thirtieth of the records, says what it fetched, and checks it.
func (d *demo) ask(ctx context.Context, p *fleet.Peer, held oracle.Held, shape survey.Shape) error {
	filter, err := d.world.Query(shape, uint64(d.chapters), d.world.Records/30)
	if err != nil {
		return err
	}
	var answer, plan bytes.Buffer
	start := time.Now()
	err = p.Run(ctx, fleet.Command{Args: append([]string{"query", "--explain"}, filter.Args()...), Stdout: &answer, Stderr: &plan})
	if err != nil {
		return err
	}
	took := since(start)
	n, err := d.wave.Check(held, filter, &answer)
	if err != nil {
		return err
	}
	say("%s$ tidewater query --explain %s", p.Name(), strings.Join(filter.Args(), " "))
	for line := range strings.Lines(plan.String()) {
		say("  %s", strings.TrimSpace(line))
	}
	say("%d records (%.1f%% of the atlas) in %s. Each is exactly what an independent model expects.", n, 100*float64(n)/float64(d.world.Records), took)
	return nil
}

func (d *demo) atSea(ctx context.Context) error {
	d.chapter("Each boat keeps its survey area and goes out of range")
	for i, p := range d.boats {
		kept, err := p.Keep(ctx, append(slices.Clone(d.wave.Scripts[i].Keep), disputedOnly()))
		if err != nil {
			return err
		}
		say("%s keeps %d records.", p.Name(), kept)
	}
	if err := d.shore.Stop(); err != nil {
		return err
	}
	say("All stations are stopped, so the boats really are alone.")
	for i, p := range d.boats {
		if err := d.work(ctx, i, p, []string{byPetrel, byOther}[i]); err != nil {
			return err
		}
	}
	say("Both also correct one sighting of 10 cod: %s counts 12 adults, %s 14 females.", d.petrel.Name(), d.shearwater.Name())
	return nil
}

func (d *demo) work(ctx context.Context, i int, p *fleet.Peer, correction string) error {
	script := d.wave.Scripts[i]
	text := append(script.Text(0, script.Lines()), correction...)
	start := time.Now()
	commit, err := p.Commit(ctx, text)
	if err != nil {
		return err
	}
	say("%s commits %d new records and corrections (%s of JSON) in %s: root %.12s.", p.Name(), len(script.Edits), size(int64(len(text))), since(start), commit.Root)
	d.pending = append(d.pending, commit.Root)
	answer, err := p.Answers(ctx, commit.Root)(script.Keep[0])
	if err != nil {
		return err
	}
	own := oracle.Held{0, 0}
	own[i] = script.Lines()
	n, err := d.wave.Check(own, script.Keep[0], bytes.NewReader(answer))
	if err != nil {
		return err
	}
	say("  Still offline, it queries its area: %d records, its own edits included.", n)
	return nil
}

func (d *demo) portCalls(ctx context.Context) error {
	d.chapter("The stations are back, and the boats call at port")
	if err := d.shore.Serve(ctx); err != nil {
		return err
	}
	for _, p := range d.boats {
		if _, err := p.Output(ctx, "release", "--all"); err != nil {
			return err
		}
		start := time.Now()
		r, err := p.Do(ctx, "sync")
		if err != nil {
			return err
		}
		say("%s syncs in %s: %s up, %s down, root %.12s, records in conflict: %d.", p.Name(), since(start), size(r.SentBytes), size(r.ReceivedBytes), r.Root, r.Conflicts)
	}
	return d.ask(ctx, d.shearwater, d.wave.All(), survey.ShapeTime)
}

func (d *demo) conflict(ctx context.Context) error {
	d.chapter("No edit is lost: different fields merged, and the two counts are a conflict")
	record, err := d.shearwater.Answers(ctx, "")(disputedOnly())
	if err != nil {
		return err
	}
	conflicts, err := d.shearwater.Output(ctx, "conflicts")
	if err != nil {
		return err
	}
	say("The record:   %s", bytes.TrimSpace(record))
	say("The conflict: %s", bytes.TrimSpace(conflicts))
	var c struct {
		ID, Field string
		Values    []any
	}
	if json.Unmarshal(conflicts, &c) != nil || c.ID != disputedID || c.Field != "individualCount" || len(c.Values) != 2 {
		return errors.New("expected one conflict, between the two counts")
	}
	if !bytes.Contains(record, []byte("adult")) || !bytes.Contains(record, []byte("female")) {
		return errors.New("expected the record to have both boats' new fields")
	}
	return nil
}

func (d *demo) sameRoots(ctx context.Context) error {
	d.chapter("The same commits give the same root, byte for byte, wherever they are merged")
	everyone := slices.Concat(d.shore, d.boats)
	if err := everyone.Sync(ctx); err != nil {
		return err
	}
	var roots []string
	for _, p := range everyone {
		status, err := p.Do(ctx, "status")
		if err != nil {
			return err
		}
		say("%-10s  %s", p.Name(), status.Root)
		roots = append(roots, status.Root)
	}
	merged, err := d.petrel.Do(ctx, "merge", d.pending[1], d.pending[0])
	if err != nil {
		return err
	}
	say("%-10s  %s  by \"merge\" of the two offline commits, on %s", "", merged.Root, d.petrel.Name())
	if len(slices.Compact(append(roots, merged.Root))) != 1 {
		return errors.New("the roots differ")
	}
	return nil
}

func (d *demo) loseStation(ctx context.Context) error {
	d.chapter("No station is needed: the founder is killed, and a new query still works")
	if err := d.shore[0].Kill(); err != nil {
		return err
	}
	return d.ask(ctx, d.petrel, d.wave.All(), survey.ShapeSpecies)
}
