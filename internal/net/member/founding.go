package member

// WithFounding notes the folder version with which a new atlas is created.
func (r *Roster) WithFounding(i *Identity, folder byte) (*Roster, error) {
	key, err := i.needAtlasKey("create an atlas")
	if err != nil {
		return nil, err
	}
	return r.state(signStatement(i.atlas, key, kindFounded, []byte{folder}))
}

// Founded returns that version, or 0 if the atlas is older than such notes. No earlier build has written to it.
func (r *Roster) Founded() int {
	if s := r.statements[slot{kind: kindFounded}]; s != nil {
		return int(s.version)
	}
	return 0
}
