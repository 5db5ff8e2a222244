package lately

import (
	"go/constant"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
)

const module = "github.com/latelydb/lately"

// compiled returns the declarations of this package and of internal/wire/api, as the compiler saw them.
func compiled(t *testing.T) (public, internal *types.Scope) {
	t.Helper()
	files, err := exportFiles()
	if err != nil {
		t.Fatal(err)
	}
	imports := importer.ForCompiler(token.NewFileSet(), "gc", func(path string) (io.ReadCloser, error) { return os.Open(files[path]) })
	scope := func(path string) *types.Scope {
		imported, err := imports.Import(path)
		if err != nil {
			t.Fatal(err)
		}
		return imported.Scope()
	}
	return scope(module), scope(apiPackage)
}

const apiPackage = module + "/internal/wire/api"

// exportFiles gives the compiler's description of the two packages, by import path.
var exportFiles = sync.OnceValues(func() (map[string]string, error) {
	listed, err := exec.Command("go", "list", "-export", "-f", "{{.ImportPath}} {{.Export}}", module, apiPackage).Output()
	files := map[string]string{}
	for line := range strings.Lines(string(listed)) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		files[path] = file
	}
	return files, err
})

// shape spells a type without its packages. An opaque type, such as Value, has the shape of the twin that it wraps.
func shape(t types.Type) string {
	if s, ok := t.Underlying().(*types.Struct); ok && s.NumFields() == 1 && !s.Field(0).Exported() {
		t = s.Field(0).Type()
	}
	return types.TypeString(t.Underlying(), func(*types.Package) string { return "" })
}

// The function "as" is sound only while this holds.
func TestTwinsAgree(t *testing.T) {
	public, internal := compiled(t)
	compared := 0
	for _, name := range internal.Names() {
		ours, twin := public.Lookup(name), internal.Lookup(name)
		switch twin := twin.(type) {
		case *types.TypeName:
			if ours == nil {
				continue
			}
			compared++
			if got, want := shape(ours.Type()), shape(twin.Type()); got != want {
				t.Errorf("%s is\n\t%s\nand its twin is\n\t%s", name, got, want)
			}
		case *types.Const:
			named, isNamed := twin.Type().(*types.Named)
			onlyInText := name == "KindNumber" || name == "KindComposite" // a schema converts them before a user sees them
			switch ours, declared := ours.(*types.Const); {
			case declared && constant.Compare(ours.Val(), token.NEQ, twin.Val()):
				t.Errorf("%s is %v, and its twin is %v", name, ours.Val(), twin.Val())
			case !declared && isNamed && twin.Exported() && public.Lookup(named.Obj().Name()) != nil && !onlyInText:
				t.Errorf("%s is missing from the public package", name)
			}
		}
	}
	if compared < 19 {
		t.Errorf("only %d types have twins", compared)
	}
}

func TestNothingInternalIsExported(t *testing.T) {
	public, _ := compiled(t)
	check := func(object types.Object) {
		if spelled := types.Unalias(object.Type()).String(); object.Exported() && strings.Contains(spelled, "/internal/") {
			t.Errorf("%s shows %s", object.Name(), spelled)
		}
	}
	for _, name := range public.Names() {
		object := public.Lookup(name)
		check(object)
		named, isNamed := object.Type().(*types.Named)
		if !isNamed || !object.Exported() {
			continue
		}
		for method := range named.Methods() {
			check(method)
		}
		if s, ok := named.Underlying().(*types.Struct); ok {
			for field := range s.Fields() {
				check(field)
			}
		}
	}
}
