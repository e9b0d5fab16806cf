package version_test

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"
)

// This file reads the source, and describes what builds of different ages must
// agree on. It starts from the few functions that decode, so a new message or
// note is found without being listed anywhere.

// A description is a set of items for each of "folder", "protocol", "shore" and
// "socket". An item's label, such as a type's name, is only there for the reader.
type description map[string]map[string]string // subject → item → label

func (d description) add(subject, item, label string) {
	if d[subject] == nil {
		d[subject] = map[string]string{}
	}
	if old, ok := d[subject][item]; !ok || label < old {
		d[subject][item] = label
	}
}

// decoders are the functions whose last argument is a message or a note, and what it then belongs to.
// A boat's messages are found where it sends them, too, as it may be only a station that receives them.
var decoders = map[string]string{
	"link.Recv": "link", "link.Send": "link", "link.Queue": "link",
	"history.Unmarshal": "folder", "history.UnmarshalReceived": "folder",
	"control.readMessage": "socket",
}

// codes names the packages whose numbered kinds, such as codecs and kinds of edit, are stored or sent as raw bytes.
var codes = map[string][]string{
	"chunk": {"folder", "protocol"}, "rowpack": {"folder", "protocol"}, "editblock": {"folder", "protocol"},
	"record": {"folder", "protocol"}, "history": {"folder", "protocol"}, "prolly": {"folder", "protocol"},
	"exchange": {"protocol"}, "nodebatch": {"protocol"}, "recipe": {"protocol"},
}

type scanner struct {
	description
	aboard   map[*packages.Package]bool // packages boat and directory, and all that they import
	wrappers map[types.Object]string    // generic functions that pass their type parameters to a decoder
	types    map[string]types.Type      // of each note and message, by its shape
}

func describe(t *testing.T, module string) description { return scan(t, module).description }

func scan(t *testing.T, module string) scanner {
	mode := packages.NeedName | packages.NeedImports | packages.NeedSyntax | packages.NeedTypes | packages.NeedTypesInfo
	all, err := packages.Load(&packages.Config{Mode: mode, Dir: module}, ".", "./internal/...")
	if err != nil || packages.PrintErrors(all) > 0 {
		t.Fatal("the source can't be loaded: ", err)
	}
	s := scanner{description{}, map[*packages.Package]bool{}, map[types.Object]string{}, map[string]types.Type{}}
	boats := slices.DeleteFunc(slices.Clone(all), func(p *packages.Package) bool { return p.Name != "boat" && p.Name != "directory" })
	packages.Visit(boats, nil, func(p *packages.Package) { s.aboard[p] = true })
	for known := -1; known != len(s.wrappers); {
		known = len(s.wrappers)
		for _, p := range all {
			for _, file := range p.Syntax {
				for _, decl := range file.Decls {
					s.declaration(p, decl)
				}
			}
		}
	}
	for item := range s.description["protocol"] {
		delete(s.description["shore"], item)
	}
	return s
}

func (s *scanner) declaration(p *packages.Package, decl ast.Decl) {
	var within types.Object
	if f, ok := decl.(*ast.FuncDecl); ok {
		within = p.TypesInfo.Defs[f.Name]
	}
	ast.Inspect(decl, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.CallExpr:
			s.call(p, within, n)
		case *ast.Ident:
			if subject, ok := s.wrappers[p.TypesInfo.Uses[n]]; ok {
				for t := range p.TypesInfo.Instances[n].TypeArgs.Types() {
					s.message(p, within, subject, t)
				}
			}
		case *ast.CompositeLit:
			s.method(p, n)
		case *ast.GenDecl:
			s.codes(p, n)
		}
		return true
	})
}

func (s *scanner) call(p *packages.Package, within types.Object, call *ast.CallExpr) {
	f := typeutil.Callee(p.TypesInfo, call)
	if f == nil || f.Pkg() == nil {
		return
	}
	name := f.Pkg().Name() + "." + f.Name()
	if subject, ok := decoders[name]; ok {
		if subject == "folder" && p.Name == "exchange" { // it has no notes, and decodes a message that came compressed
			subject = "link"
		}
		s.message(p, within, subject, p.TypesInfo.TypeOf(call.Args[len(call.Args)-1]))
	}
	if slices.Contains([]string{"history.ReadMeta", "history.ScanMeta", "chunk.Set", "chunk.Journal"}, name) {
		for _, arg := range call.Args {
			for n := range ast.Preorder(arg) {
				if id, ok := n.(*ast.Ident); ok {
					if c, ok := p.TypesInfo.Uses[id].(*types.Const); ok && c.Val().Kind() == constant.String {
						s.add("folder", "key "+c.Val().ExactString(), "")
					}
				}
			}
		}
	}
}

func (s *scanner) message(p *packages.Package, within types.Object, subject string, t types.Type) {
	if pointer, ok := t.(*types.Pointer); ok {
		t = pointer.Elem()
	}
	text := shape(t, "", nil)
	if strings.Contains(text, typeParameter) {
		s.wrappers[within] = subject
	} else {
		s.types[text] = t
	}
	if subject == "link" && s.aboard[p] {
		subject = "protocol"
	} else if subject == "link" {
		subject = "shore"
	}
	if !types.IsInterface(t) {
		s.add(subject, text, types.TypeString(t, (*types.Package).Name))
	}
}

// method describes a link.Method by its name, and who may call it.
func (s *scanner) method(p *packages.Package, lit *ast.CompositeLit) {
	if types.TypeString(p.TypesInfo.TypeOf(lit), (*types.Package).Name) != "link.Method" {
		return
	}
	fields := map[string]string{"Least": "Station"}
	for _, e := range lit.Elts {
		if e, ok := e.(*ast.KeyValueExpr); ok {
			fields[types.ExprString(e.Key)] = strings.TrimPrefix(types.ExprString(e.Value), "member.")
			if name := p.TypesInfo.Types[e.Value].Value; name != nil && name.Kind() == constant.String {
				fields["Name"] = name.ExactString()
			}
		}
	}
	subject := "protocol"
	if fields["Least"] == "Station" {
		subject = "shore"
	}
	s.add(subject, fmt.Sprintf("method %s, least role %s", fields["Name"], fields["Least"]), "")
}

var codeName = regexp.MustCompile(`^(codec|kind|step|piece)[A-Z]`)

// codes describes a group of constants that counts with iota, or that names codecs and the like.
func (s *scanner) codes(p *packages.Package, group *ast.GenDecl) {
	if group.Tok != token.CONST {
		return
	}
	var lines []string
	numbered := false
	for n := range ast.Preorder(group) {
		if id, ok := n.(*ast.Ident); ok {
			numbered = numbered || id.Name == "iota" || codeName.MatchString(id.Name)
			if c, ok := p.TypesInfo.Defs[id].(*types.Const); ok {
				lines = append(lines, "\t"+c.Name()+" = "+c.Val().ExactString())
			}
		}
	}
	for _, subject := range codes[path.Base(p.PkgPath)] {
		if numbered {
			s.add(subject, "codes\n"+strings.Join(lines, "\n"), p.Name)
		}
	}
}

const typeParameter = "<any type>"

// shape spells out a type as it is encoded. It leaves out the names of types, which may change freely.
func shape(t types.Type, indent string, outer []types.Type) string {
	t = types.Unalias(t)
	if _, ok := t.(*types.TypeParam); ok {
		return typeParameter
	}
	if named, ok := t.(*types.Named); ok && named.Obj().Pkg() != nil && !strings.HasPrefix(named.Obj().Pkg().Path(), "tidewater") {
		return named.String()
	}
	if i := slices.Index(outer, t); i >= 0 {
		return fmt.Sprintf("<as %d levels up>", len(outer)-i)
	}
	outer = append(outer, t)
	switch u := t.Underlying().(type) {
	case *types.Pointer:
		return "*" + shape(u.Elem(), indent, outer)
	case *types.Slice:
		return "[]" + shape(u.Elem(), indent, outer)
	case *types.Array:
		return fmt.Sprintf("[%d]%s", u.Len(), shape(u.Elem(), indent, outer))
	case *types.Map:
		return "map[" + shape(u.Key(), indent, outer) + "]" + shape(u.Elem(), indent, outer)
	case *types.Struct:
		var b strings.Builder
		for i := range u.NumFields() {
			f, tags := u.Field(i), reflect.StructTag(u.Tag(i))
			tag, ok := tags.Lookup("cbor")
			if !ok {
				tag = tags.Get("json")
			}
			name := f.Name()
			if f.Embedded() {
				name = "<embedded>"
			}
			if tag == ",toarray" {
				b.WriteString(indent + "\t<as an array>\n")
			} else if (f.Exported() || f.Embedded()) && tag != "-" {
				fmt.Fprintf(&b, "%s\t%s %s\n", indent, strings.TrimSuffix(name+" ("+tag+")", " ()"), shape(f.Type(), indent+"\t", outer))
			}
		}
		return "{\n" + b.String() + indent + "}"
	}
	return t.Underlying().String() + values(t)
}

// values lists the constants of a named type.
func values(t types.Type) string {
	named, ok := t.(*types.Named)
	if !ok || named.Obj().Pkg() == nil {
		return ""
	}
	var all []string
	scope := named.Obj().Pkg().Scope()
	for _, name := range scope.Names() {
		if c, ok := scope.Lookup(name).(*types.Const); ok && c.Type() == t {
			all = append(all, name+"="+c.Val().ExactString())
		}
	}
	return strings.TrimSuffix(" ("+strings.Join(all, " ")+")", " ()")
}
