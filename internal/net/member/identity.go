package member

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/op"
	"tidewater/internal/base/version"
	"tidewater/internal/base/wire"
	"tidewater/internal/store/chunk"
)

const (
	identityFile = "identity"
	// A join keeps its key here until it has ended, as the stations may already have noted it as the token's.
	joiningFile = "identity.joining"
	// The atlas key has a file of its own so that it can be taken offline.
	atlasKeyFile = "atlas.key"

	// folderMark and a number make the identity file's first line, which is the folder's version. It is in
	// this file because every build has read this one first, and stops if it isn't what it expects.
	folderMark = "tidewater folder "

	tokenPrefix    = "tw1"
	maxSegmentBits = 32
)

// Identity is this peer's key and its proof of membership. It is immutable.
type Identity struct {
	member     Member
	atlas      ID
	key        ed25519.PrivateKey
	credential []byte
	redeemed   int64              // Unix ns; the earlier of two stations with one token keeps it
	atlasKey   ed25519.PrivateKey // nil on all peers but the founder
	anchors    []Mark             // that its token names, until it has joined
	dir        string             // where the atlas key may be put later, if that is known
	folder     int                // the version of the folder that it was loaded from
}

func newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// newIdentity makes a member key and certifies it under a grant.
func newIdentity(atlas ID, grant []byte, inviteKey ed25519.PrivateKey) (*Identity, error) {
	i := &Identity{atlas: atlas, key: newKey(), redeemed: time.Now().UnixNano(), folder: version.Folder}
	i.credential = certify(grant, inviteKey, publicID(i.key))
	var err error
	if i.member, err = Verify(atlas, i.credential); err != nil {
		return nil, err
	}
	return i, nil
}

// Create founds an atlas, and saves in dir its key and its first station's identity.
func Create(dir string, segmentBits int) (*Identity, error) {
	if segmentBits < 0 || segmentBits > maxSegmentBits {
		return nil, op.BadInput("segment bits must be from 0 to %d, not %d", maxSegmentBits, segmentBits)
	}
	atlasKey := newKey()
	grant, inviteKey := newGrant(atlasKey, Station, segmentBits)
	i, err := newIdentity(publicID(atlasKey), grant, inviteKey)
	if err != nil {
		return nil, err
	}
	i.atlasKey = atlasKey
	if err := i.Save(dir); err != nil {
		return nil, err
	}
	return i, nil
}

// Invite makes a token for one new member. It stores nothing. The newcomer lists the stations with these marks,
// and others only as they prove. Without any, it believes the station that it joins at.
func (i *Identity) Invite(r Role, anchors ...Mark) (token string, err error) {
	if !r.valid() {
		return "", op.BadInput("%d is not a role", r)
	}
	key, err := i.needAtlasKey("invite")
	if err != nil {
		return "", err
	}
	grant, inviteKey := newGrant(key, r, i.SegmentBits())
	b := slices.Concat(i.atlas[:], grant, inviteKey.Seed())
	if len(anchors) > 0 {
		b = appendMarks(b, anchors)
		b = binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
	}
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(b), nil
}

// In returns i as it is when open in dir: it can use an atlas key that is put there later.
func (i *Identity) In(dir string) *Identity {
	open := *i
	open.dir = dir
	return &open
}

func (i *Identity) needAtlasKey(verb string) (ed25519.PrivateKey, error) {
	if i.atlasKey != nil {
		return i.atlasKey, nil
	}
	if i.dir != "" {
		if key, err := readAtlasKey(i.dir, i.atlas); key != nil || err != nil {
			return key, err
		}
	}
	return nil, fmt.Errorf("only the holder of the atlas key can %s: run this on the peer that ran init, whose folder has %s", verb, atlasKeyFile)
}

// Redeem makes a new member from a token. The invite key is not kept.
func Redeem(token string) (*Identity, error) {
	text, prefixed := strings.CutPrefix(strings.TrimSpace(token), tokenPrefix)
	b, err := base64.RawURLEncoding.Strict().DecodeString(text)
	r := wire.NewReader(b)
	atlas, grant, seed := r.Take(len(ID{})), r.Take(grantSize), r.Take(ed25519.SeedSize)
	var anchors []Mark
	if len(b) > len(ID{})+grantSize+ed25519.SeedSize {
		anchors = readMarks(&r)
		if sum := crc32.ChecksumIEEE(b[:len(b)-4]); !bytes.Equal(r.Take(4), binary.BigEndian.AppendUint32(nil, sum)) {
			r.Fail()
		}
	}
	if prefixed && err == nil && r.Close() == nil {
		if i, err := newIdentity(ID(atlas), grant, ed25519.NewKeyFromSeed(seed)); err == nil {
			i.anchors = anchors
			return i, nil
		}
	}
	return nil, op.BadInput("the token is damaged or incomplete: copy all that invite printed, starting with %q", tokenPrefix)
}

// Save writes the identity to dir, durably. It never replaces another identity.
func (i *Identity) Save(dir string) error {
	path := filepath.Join(dir, identityFile)
	if _, err := os.Stat(path); err == nil {
		if old, err := Load(dir); err == nil && old.ID() == i.ID() {
			return nil
		}
		return op.BadInput("%s already belongs to an atlas: use another folder", dir)
	}
	// The identity goes last: a folder that has one is complete.
	if path := filepath.Join(dir, atlasKeyFile); i.atlasKey != nil {
		if old, err := readFile(path); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(old, i.atlasKey.Seed()) {
			return op.BadInput("%s is the key of another atlas: use another folder", path)
		}
		if err := writeFile(path, i.atlasKey.Seed()); err != nil {
			return err
		}
	}
	return i.MarkFolder(dir)
}

// FolderVersion is the version that the folder had when the identity was loaded from it.
func (i *Identity) FolderVersion() int { return i.folder }

// MarkFolder writes the identity with this build's folder version, which shuts out builds of earlier ones.
func (i *Identity) MarkFolder(dir string) error { return i.markFolder(dir, writeFile) }

func (i *Identity) markFolder(dir string, replace func(path string, data []byte) error) error {
	path, data := filepath.Join(dir, identityFile), append(fmt.Appendf(nil, "%s%d\n", folderMark, version.Folder), i.encode()...)
	err := replace(path, data)
	// A full disk must open, to be read and to hand over. Where the old number had a digit less, the new one takes the space before it.
	if chunk.IsNoSpace(err) && (overwriteFile(path, data) || overwriteFile(path, slices.Delete(data, len(folderMark)-1, len(folderMark)))) {
		return nil
	}
	return err
}

func (i *Identity) encode() []byte {
	return binary.AppendVarint(slices.Concat(i.atlas[:], i.key.Seed(), i.credential), i.redeemed)
}

// BeginJoining saves the key for Resume, durably.
func (i *Identity) BeginJoining(dir string) error {
	return writeFile(filepath.Join(dir, joiningFile), i.encode())
}

// EndJoining removes what BeginJoining saved. If that fails, it only leaves a spare copy of a key.
func EndJoining(dir string) { _ = os.Remove(filepath.Join(dir, joiningFile)) }

// IsJoining reports whether a join in dir has yet to end.
func IsJoining(dir string) bool { return exists(filepath.Join(dir, joiningFile)) }

// Resume returns the member that an unfinished join in dir made of the same token, or else i.
func (i *Identity) Resume(dir string) (_ *Identity, resumed bool) {
	b, _ := readFile(filepath.Join(dir, joiningFile))
	earlier, ok := decodeIdentity(b)
	if !ok || earlier.member.Invite != i.member.Invite {
		return i, false
	}
	earlier.folder, earlier.anchors = i.folder, i.anchors
	return earlier, true
}

// cutFolderMark splits an identity file into the folder's version and the rest.
func cutFolderMark(b []byte) (folder int, rest []byte, err error) {
	marked, ok := bytes.CutPrefix(b, []byte(strings.TrimSpace(folderMark)))
	if !ok {
		return 0, b, nil
	}
	number, rest, _ := bytes.Cut(marked, []byte("\n"))
	folder, err = strconv.Atoi(strings.TrimPrefix(string(number), " "))
	return folder, rest, err
}

// notAMember is a folder without an identity.
type notAMember string

func (dir notAMember) Error() string {
	return string(dir) + " is not part of an atlas; run init or join first, or name another folder with --dir"
}
func (notAMember) Unwrap() error { return fs.ErrNotExist }

// Load reads the identity in dir. The error matches fs.ErrNotExist if there is none.
// It refuses a folder of a later version than this build's.
func Load(dir string) (*Identity, error) {
	path := filepath.Join(dir, identityFile)
	b, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, notAMember(dir)
	} else if err != nil {
		return nil, err
	}
	folder, b, err := cutFolderMark(b)
	if err == nil && folder > version.Folder {
		return nil, fmt.Errorf("%s is a folder of version %d, and this build opens versions up to %d: use the newer tidewater that wrote it, or a later one; nothing was changed",
			dir, folder, version.Folder)
	}
	i, ok := decodeIdentity(b)
	if err != nil || !ok {
		return nil, fmt.Errorf("%s is not an identity that this version can read", path)
	}
	i.folder = folder
	if i.atlasKey, err = readAtlasKey(dir, i.atlas); err != nil {
		return nil, err
	}
	return i, nil
}

// readAtlasKey returns nil if dir has none.
func readAtlasKey(dir string, atlas ID) (ed25519.PrivateKey, error) {
	path := filepath.Join(dir, atlasKeyFile)
	seed, err := readFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%v: restore that file from a backup, and until then move it away, as few commands need it", err)
	} else if err != nil {
		return nil, err
	}
	if len(seed) == ed25519.SeedSize {
		if key := ed25519.NewKeyFromSeed(seed); publicID(key) == atlas {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s is not the key of atlas %s: move it away", path, atlas)
}

func decodeIdentity(b []byte) (*Identity, bool) {
	r := wire.NewReader(b)
	i := new(Identity)
	r.Fill(i.atlas[:])
	seed := r.Take(ed25519.SeedSize)
	i.credential = r.Take(CredentialSize)
	i.redeemed = r.Varint()
	if r.Close() != nil {
		return nil, false
	}
	i.key = ed25519.NewKeyFromSeed(seed)
	var ok bool
	i.member, ok = claim(i.credential)
	return i, ok && i.member.ID == publicID(i.key)
}

// ID is this member's public key.
func (i *Identity) ID() ID { return i.member.ID }

// Role is what this member may do.
func (i *Identity) Role() Role { return i.member.Role }

// Member is how others see this peer.
func (i *Identity) Member() Member { return i.member }

// Atlas is the public half of the atlas key.
func (i *Identity) Atlas() ID { return i.atlas }

// SegmentBits is the atlas's anchor rate, fixed when it was created.
func (i *Identity) SegmentBits() int { return int(i.credential[2]) }

// Anchors returns the marks of the stations that a newcomer's token names.
func (i *Identity) Anchors() []Mark { return i.anchors }

// Credential is what Verify checks. The caller must not change it.
func (i *Identity) Credential() []byte { return i.credential }

// HoldsAtlasKey reports whether this peer can invite and revoke.
func (i *Identity) HoldsAtlasKey() bool {
	key, _ := i.needAtlasKey("")
	return key != nil
}

// Sign signs msg for ID.Verify. Callers that sign several kinds of message
// must start each kind differently.
func (i *Identity) Sign(msg []byte) []byte { return forMessage.sign(i.key, msg) }

// SignAsAtlas is Sign with the atlas key. verb says what it is for, in case this peer lacks that key.
func (i *Identity) SignAsAtlas(verb string, msg []byte) ([]byte, error) {
	key, err := i.needAtlasKey(verb)
	if err != nil {
		return nil, err
	}
	return forMessage.sign(key, msg), nil
}

// TLSKey is the member key, for TLS alone.
func (i *Identity) TLSKey() crypto.Signer { return i.key }
