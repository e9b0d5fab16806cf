package chunk

import "testing"

func ballastOn(t *testing.T, disk *smallFS) int64 {
	t.Helper()
	info, err := disk.Stat(testDir + "/" + ballastFile)
	check(t, err)
	return info.Size()
}

func TestBallast_growsWithoutASync(t *testing.T) {
	for name, next := range map[string]func(*Store) error{"close": (*Store).Close, "check": (*Store).CheckFiles} {
		disk := newSmallFS(1 << 30)
		s := mustOpen(t, disk, roomy)
		putUpTo(t, s, 100) // as a query fetches them
		if check(t, next(s)); ballastOn(t, disk) != 1<<20 {
			t.Errorf("after a %s, the ballast has %d bytes", name, ballastOn(t, disk))
		}
	}
}

func TestBallast_isHalfLeftForACollection(t *testing.T) {
	disk := cuttingFS{newSmallFS(1 << 30)}
	s := mustOpen(t, disk, roomy)
	check(t, saveMeta(s, "head", "saved"))
	for range 50 {
		disk.size.Store(disk.used())
		s.MakeRoom()
	}
	left := ballastOn(t, disk.smallFS)
	if left >= leastBallast/2 || left < leastBallast/2*7/8 {
		t.Errorf("%d bytes are left", left)
	}
	done := s.UseBallast()
	if free := s.Free(); free != left {
		t.Errorf("a collection has %d bytes of %d", free, left)
	}
	if done(); ballastOn(t, disk.smallFS) < left*7/8 {
		t.Errorf("%d bytes of %d are taken back", ballastOn(t, disk.smallFS), left)
	}
}
