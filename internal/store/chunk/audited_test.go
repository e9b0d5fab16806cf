package chunk

import "testing"

func TestAudited(t *testing.T) {
	sound, wrong := New(noise(seeded(1), 4000)), New(noise(seeded(2), 4000))
	findDamage := func(t *testing.T, s *Store) {
		if _, err := GetOne(t.Context(), s, wrong.Hash); err == nil {
			t.Fatal("a wrong chunk was read")
		}
	}
	remove := func(suffix string) func(*testing.T, *faultFS, *Store) {
		return func(t *testing.T, disk *faultFS, s *Store) {
			check(t, s.Close())
			check(t, disk.Remove(filesIn(t, disk, testDir, suffix)[0]))
		}
	}
	for name, c := range map[string]struct {
		then   func(*testing.T, *faultFS, *Store)
		stands bool
	}{
		"outlives_a_restart": {func(*testing.T, *faultFS, *Store) {}, true},
		"damage":             {func(t *testing.T, _ *faultFS, s *Store) { findDamage(t, s) }, false},
		"damage_during_the_next": {func(t *testing.T, _ *faultFS, s *Store) {
			a := s.BeginAudit()
			findDamage(t, s)
			s.PassAudit(a)
		}, false},
		"damage_before_the_next": {func(t *testing.T, _ *faultFS, s *Store) {
			findDamage(t, s)
			s.PassAudit(s.BeginAudit())
		}, true},
		"a_rebuild":      {func(t *testing.T, _ *faultFS, s *Store) { check(t, s.rebuildAfter(s.rebuilds, errIndex)) }, false},
		"a_lost_pack":    {remove(".pack"), false},
		"a_lost_receipt": {remove(receiptFile), false},
		"a_lost_index": {func(t *testing.T, disk *faultFS, s *Store) {
			check(t, s.Close())
			dropIndex(t, disk)
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk, small := newFaultFS(func(_, _ string) error { return nil }), roomy
			small.packSize = 2000
			s := mustOpen(t, disk, small)
			for _, f := range []Frame{Raw(sound), spoilt(Raw(wrong))} {
				check(t, s.PutFrame(f))
				check(t, setMeta(s, "a", "b"))
			}
			_, err := s.saveIndex()
			check(t, err)
			s.PassAudit(s.BeginAudit())
			c.then(t, disk, s)
			check(t, s.Close())
			// The first opening may find a loss that the second doesn't.
			check(t, mustOpen(t, disk, small).Close())
			if stands := !mustOpen(t, disk, small).Audited().IsZero(); stands != c.stands {
				t.Errorf("the audit stands: %v", stands)
			}
		})
	}
}

func TestAudited_isVoidAfterDamageAndAPowerCut(t *testing.T) {
	disk, c := newFaultFS(func(_, _ string) error { return nil }), New(noise(seeded(1), 4000))
	s := mustOpen(t, disk, roomy)
	check(t, s.PutFrame(spoilt(Raw(c))))
	s.PassAudit(s.BeginAudit())
	check(t, syncDir(disk, testDir))
	scrubFinds(t, s, 1)
	if len(filesIn(t, disk.crash(0, 0), testDir, auditedName)) > 0 {
		t.Error("the note has come back")
	}
}
