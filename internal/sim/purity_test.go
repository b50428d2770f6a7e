package sim

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// A seed replays a run only because the packages that decide can reach nothing but their arguments.
func TestDecidingPackagesDoNoIO(t *testing.T) {
	deciding := strings.Fields("base/room codec core ensemble gossip kv lease meta mono placement prefetch protocol/health protocol/repair protocol/succession protocol/wallclock protocol/watch protocol/watch/frame quorum root slot")
	harmless := strings.Fields(`bytes cmp container/heap context encoding/binary errors fmt iter log/slog maps math math/bits
		math/rand/v2 slices sort strconv strings sync sync/atomic time unsafe github.com/zeebo/xxh3
		github.com/dchest/siphash github.com/minio/highwayhash`)
	// Of these packages, only types and constants may be named.
	onlyNames := map[string][]string{
		"time":    strings.Fields("Duration Microsecond Millisecond Second Minute Hour"),
		"rand":    {"Rand"},
		"context": {"Background"},
		"slog":    {"Logger", "LevelDebug"},
	}
	for _, pkg := range deciding {
		names, _ := filepath.Glob(filepath.Join("..", pkg, "*.go"))
		if len(names) == 0 {
			t.Errorf("there is no package %s", pkg)
		}
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
			file, err := parser.ParseFile(token.NewFileSet(), name, nil, 0)
			if err != nil {
				t.Fatal(err)
			}
			ast.Inspect(file, func(n ast.Node) bool {
				switch n := n.(type) {
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", name)
				case *ast.ImportSpec:
					imported := strings.Trim(n.Path.Value, `"`)
					_, within, _ := strings.Cut(imported, "/tutti/internal/")
					ours := slices.Contains(deciding, within)
					if !ours && !slices.Contains(harmless, imported) {
						t.Errorf("%s imports %s", name, imported)
					}
				case *ast.SelectorExpr:
					if x, ok := n.X.(*ast.Ident); ok && onlyNames[x.Name] != nil && !slices.Contains(onlyNames[x.Name], n.Sel.Name) {
						t.Errorf("%s uses %s.%s", name, x.Name, n.Sel.Name)
					}
				}
				return true
			})
		}
	}
}
