package index

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/op"
)

func TestTaxon_is_never_widened(t *testing.T) {
	// The search comes first, then the other names that it finds, and after a bar those that it doesn't.
	for _, c := range []string{
		"Phoca v. vitulina; Phoca vitulina vitulina | Phoca largha; Phoca vitulina richardii; Phoca vitulina",
		"Phoca v. richardii (Gray, 1864); Phoca vitulina richardii | Phoca v. vitulina",
		"Phoca vitulina; Phoca v. vitulina | Phoca largha",
		"Synechococcus sp. WH 8102 | Synechococcus sp. WH 7803; Synechococcus sp.",
		"Synechococcus sp. PCC 1901 | Synechococcus sp. PCC 7002",
		"Emiliania huxleyi CCMP 1516 | Emiliania huxleyi CCMP 373; Emiliania huxleyi",
		"Prochlorococcus marinus str. MIT 9313 | Prochlorococcus marinus str. MIT 9312",
		"Vibrio cholerae O1 biovar El Tor | Vibrio cholerae O139",
		"Orcinus orca Type B | Orcinus orca Type A; Orcinus orca",
		"SAR11 clade Ia | SAR11 clade II",
		"Capitella sp. nov. | Capitella sp. A",
		"Nitzschia sp. Alaska | Nitzschia sp.",
		"Alexandrium sp. (Group I) | Alexandrium sp. (Group II)",
		"Gadus morhua 1758; Gadus morhua | Gadus ogac",
		"Gadus morhua, 1758; Gadus morhua | Gadus ogac",
		"Gadus morhua callarias 1758; Gadus morhua callarias | Gadus morhua",
		"Gadus morhua juv. | Gadus morhua",
		"Calanus finmarchicus & helgolandicus | Calanus glacialis",
		"Zostera marina L. var. angustifolia Hornem.; Zostera marina angustifolia | Zostera marina L.",
		"Fucus vesiculosus Linnaeus, 1753 f. mytili; Fucus vesiculosus f. mytili | Fucus vesiculosus",
		"Salmo salar x Salmo trutta | Salmo salar x Salvelinus alpinus; Salmo salar",
		"Salmo salar L. x Salmo trutta L. | Salmo salar L.",
	} {
		found, spared, _ := strings.Cut(c, " | ")
		want := strings.Split(found, "; ")
		for _, taxon := range []string{want[0], strings.ToLower(want[0]), strings.ToUpper(want[0])} {
			if got, err := inTaxon(t, taxon, slices.Concat(want, strings.Split(spared, "; "))); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s finds %q, %v", taxon, got, err)
			}
		}
		if got, err := inTaxon(t, want[0], strings.Split(spared, "; ")); len(got) > 0 && !errors.Is(err, op.ErrBadInput) {
			t.Errorf("with no record of its own, %s finds %q, %v", want[0], got, err)
		}
	}
}

func TestTaxonKey(t *testing.T) {
	for name, want := range map[string]string{
		"Hydroides dafnii ten Hove, 1984": "hydroides dafnii", "Owenia fusiformis delle Chiaje, 1844": "owenia fusiformis",
		"Capitella capitata sensu Blake, 2009": "capitella capitata", "Abra alba (W. WOOD, 1802)": "abra alba",
		"Gadus morhua Linnaeus, 1758: 252": "gadus morhua", "Ammonia d'Orbigny, 1839": "ammonia",
		"Lessonia nigrescens Hook. f. et Harv.": "lessonia nigrescens", "Gadus sp. Quoy & Gaimard, 1824": "gadus sp.",
		"Melania testudinaria von dem Busch, 1842": "melania testudinaria",
		"Nephtys ciliata (OF Müller, 1776)":        "nephtys ciliata", "Calanus finmarchicus (GUNNERUS 1770)": "calanus finmarchicus",
		"Calanus glacialis JASCHNOV 1955": "calanus glacialis", "Saccharina japonica 'Sanhai'": "saccharina japonica 'sanhai'",
		"Fucus vesiculosus var. Balticus": "fucus vesiculosus balticus", "Gobiodon sp. gray": "gobiodon sp. gray",
		"Salmonella enterica serovar Typhi": "salmonella enterica serovar typhi", "Gobiodon sp. E in Munday, 1999": "gobiodon sp. e",
		"Copepoda (nauplii)": "copepoda (nauplii)", "Escherichia coli ATCC 1775": "escherichia coli atcc 1775",
	} {
		if got := TaxonKey(name); got != want {
			t.Errorf("%s is read as %q", name, got)
		}
	}
}

func TestTaxon_withLinnaeusWithoutHisPoint(t *testing.T) {
	cod := []string{"Gadus morhua", "Gadus morhua L.", "Gadus morhua Linnaeus, 1758", "Gadus morhua (L)", "Gadus morhua L"}
	if got, err := inTaxon(t, "Gadus morhua (L)", append(cod, "Gadus ogac (L)")); err != nil || !slices.Equal(got, cod) {
		t.Errorf("in brackets it finds %q, %v", got, err)
	}
	for _, records := range [][]string{cod[:1], cod[:4], cod} {
		for _, taxon := range []string{"Gadus morhua L", "Gadus morhua L 1758"} {
			if got, err := inTaxon(t, taxon, records); !errors.Is(err, op.ErrBadInput) {
				t.Errorf("%s, which may have a label, finds %q, %v", taxon, got, err)
			}
		}
	}
	for _, names := range [][]string{{"Gadus morhua L", "Gadus ogac"}, {"Gadus morhua (M)", "Gadus morhua"}, {"Copepoda (L)", "Copepoda"},
		{"Capitella sp. L", "Capitella sp. A"}, {"Capitella sp (L)", "Capitella sp"}, {"Orcinus orca type (L)", "Orcinus orca type A"}} {
		if got, err := inTaxon(t, names[0], names); err != nil || !slices.Equal(got, names[:1]) {
			t.Errorf("%s finds %q, %v", names[0], got, err)
		}
	}
	if got, err := inTaxon(t, "Gadus morhua l", cod); err != nil || !slices.Equal(got, cod[4:]) {
		t.Errorf("as the refusal spells a label, it finds %q, %v", got, err)
	}
}
