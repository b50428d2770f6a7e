package operate

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// printer puts what a cluster has answered into words. It asks the cluster nothing.
type printer struct{ out io.Writer }

func (p printer) say(format string, args ...any) { fmt.Fprintf(p.out, format+"\n", args...) }

// ifKnown keeps a table from showing zero for a number that nobody has reported.
func ifKnown(known bool, n int) any {
	if !known {
		return "?"
	}
	return n
}

func (p printer) table(header string, rows []string) {
	if len(rows) == 0 {
		return
	}
	w := tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "\n%s\n%s\n", header, strings.Join(rows, "\n"))
	w.Flush()
}

func row(cells ...any) string {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	return strings.Join(texts, "\t")
}

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return humanize.Comma(int64(n)) + " " + noun + "s"
}

func size[N int | int64](bytes N) string { return humanize.IBytes(uint64(bytes)) }

func someOf(names []string) string {
	const most = 12
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
