package backup

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A sheet is how a CSV file is laid out.
type sheet struct {
	comma rune
	// skipped counts the lines up to the first key: titles, and the header if there is one.
	skipped int
	// key and value are columns. Width is how many there are, and hasHeader is set if they have names.
	key, value, width int
	hasHeader         bool
	// spaced is set if the header has a space after a separator, so that the rows' are no part of their cells.
	spaced bool
}

const (
	separators = ",;\t|"
	// headerWithin is how many lines may come before a header.
	headerWithin = 20
)

// sheetOf looks for a header that names the columns key and value. Without one, the first row must have just two cells.
func sheetOf(start []byte) (sheet, error) {
	lines := strings.SplitN(string(start), "\n", headerWithin+1)
	for i, line := range lines[:min(len(lines), headerWithin)] {
		for _, comma := range separators {
			cells := cellsOf(strings.ToLower(line), comma)
			key, value := slices.Index(cells, "key"), slices.Index(cells, "value")
			if key >= 0 && value >= 0 && (slices.Contains(cells[key+1:], "key") || slices.Contains(cells[value+1:], "value")) {
				return sheet{}, &lineError{i + 1, errors.New("two columns have the same name")}
			} else if key < 0 || value < 0 {
				continue
			} else if row := slices.IndexFunc(lines[:i], func(line string) bool { return mayBeRow(line, comma, key, value) }); row >= 0 {
				return sheet{}, &lineError{row + 1, fmt.Errorf("it may be a row, but the header is on line %d; move it below that, or remove it", i+1)}
			} else {
				return sheet{comma, i + 1, key, value, len(cells), true, comma != '\t' && strings.Contains(line, string(comma)+" ")}, nil
			}
		}
	}
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.Trim(line, separators+" \r") != "" && !excelsHint.MatchString(line)
	})
	if first < 0 {
		return sheet{}, errNoKeys
	}
	// The separator is the one that ends the key.
	at := firstSeparator.FindStringSubmatch(lines[first])
	if at == nil {
		return sheet{}, &lineError{first + 1, errors.New("it has one column; give a key and a value in each row, with the header key,value")}
	}
	if strings.HasPrefix(lines[first], at[0]+" ") {
		return sheet{}, &lineError{first + 1, fmt.Errorf(`a space follows the separator; if it is no part of the values, start the file with "key%s value"`, at[1])}
	}
	return sheet{comma: rune(at[1][0]), skipped: first, value: 1, width: 2}, nil
}

// mayBeRow is for a line above the header. A title fills only one cell, which is not in the key's column, or else has no other beside it.
func mayBeRow(line string, comma rune, key, value int) bool {
	filled := slices.DeleteFunc(strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(separators, r) }), func(cell string) bool { return !isFilled(cell) })
	cells := cellsOf(line, comma)
	return !excelsHint.MatchString(line) && (len(filled) > 1 || len(cells) > max(key, value) && isFilled(cells[key]))
}

var (
	excelsHint     = regexp.MustCompile(`^"?sep=."?\s*$`)
	firstSeparator = regexp.MustCompile(`^(?:"(?:[^"]|"")*"|[^,;\t]*)([,;\t])`)
	// heading matches what is likelier to be a column's name than a key, if the next row's is not like it.
	heading = regexp.MustCompile(`^\pL[\pL _.#-]*$`)
)

func cellsOf(line string, comma rune) []string {
	rows := csv.NewReader(strings.NewReader(line))
	rows.Comma, rows.LazyQuotes, rows.TrimLeadingSpace = comma, true, comma != '\t'
	cells, _ := rows.Read()
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells
}

// readCSV takes rows of keys and values, as strings. Without a prefix, it finds the longest that all the keys have.
func (s *Show) readCSV(in *bufio.Reader, prefix *string) error {
	start, err := in.Peek(blockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.IndexByte(start, '\n') < 0 && bytes.IndexByte(start, '\r') >= 0 { // Excel's "CSV (Macintosh)" ends its lines so.
		return s.readCSV(bufio.NewReaderSize(returnsAsNewlines{in}, blockBytes), prefix)
	}
	layout, err := sheetOf(start)
	if err != nil {
		return err
	}
	for range layout.skipped {
		_, _ = in.ReadSlice('\n') // It has been peeked.
	}
	// A quote that is never closed would otherwise make one row of all the rest.
	bounded := &io.LimitedReader{R: in}
	rows := csv.NewReader(bounded)
	rows.Comma, rows.TrimLeadingSpace, rows.FieldsPerRecord, rows.ReuseRecord = layout.comma, layout.spaced, -1, true
	var first bulk.Item
	var common commonPrefix
	if layout.hasHeader {
		s.Skipped = layout.skipped - 1
	}
	for last := layout.skipped; ; {
		bounded.N = longestLine
		cells, err := rows.Read()
		bad, isBad := errors.AsType[*csv.ParseError](err)
		switch {
		case bounded.N == 0:
			return &lineError{last + 1, fmt.Errorf("%w, or a quote is not closed", errLongLine)}
		case isBad:
			return &lineError{layout.skipped + bad.StartLine, fmt.Errorf(`%w; put a cell that has quotes in quotes, and double those inside`, bad.Err)}
		case errors.Is(err, io.EOF):
			return s.settlePrefix(prefix, &common)
		case err != nil:
			return err
		}
		line, _ := rows.FieldPos(0)
		last = layout.skipped + line
		// Files that have been joined have a byte order mark where each began.
		if cells[0] = strings.TrimPrefix(cells[0], "\ufeff"); !slices.ContainsFunc(cells, isFilled) {
			continue
		}
		item, err := layout.itemOf(cells, prefix)
		if item.Line = last; err != nil {
			return &lineError{last, err}
		}
		if s.Keys == 0 {
			first = item
		} else if s.Keys == 1 && !layout.hasHeader && heading.Match(first.Key) && !heading.Match(item.Key) {
			return &lineError{first.Line, fmt.Errorf("%q may be a heading or a key; start the file with the header key%cvalue", first.Key, layout.comma)}
		}
		common.add(item.Key, item.Line)
		s.add(&item, false)
	}
}

type returnsAsNewlines struct{ io.Reader }

func (r returnsAsNewlines) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	copy(b, bytes.ReplaceAll(b[:n], []byte("\r"), []byte("\n")))
	return n, err
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func (s *Show) settlePrefix(given *string, common *commonPrefix) error {
	if s.Keys == 0 {
		return errNoKeys
	} else if given != nil {
		s.Prefix = []byte(*given)
	} else {
		s.Prefix, s.strayRow = common.result()
	}
	return nil
}

func (layout sheet) itemOf(cells []string, prefix *string) (item bulk.Item, err error) {
	if len(cells) <= max(layout.key, layout.value) {
		return item, fmt.Errorf("it lacks a column; give a key and a value, with %q between them", layout.comma)
	}
	key, value := cells[layout.key], cells[layout.value]
	item.Item = kv.Item{Key: []byte(key), Value: []byte(value)}
	switch {
	case len(cells) > layout.width && slices.ContainsFunc(cells[layout.width:], isFilled):
		return item, fmt.Errorf("it has more than %d columns; put a value that has %q in quotes, or name the columns key and value in a header", layout.width, layout.comma)
	case !utf8.ValidString(key) || !utf8.ValidString(value):
		return item, errors.New(`it is not UTF-8; save the file as "CSV UTF-8"`)
	case !isFilled(key):
		return item, errors.New("its key is empty")
	case key != strings.TrimSpace(key):
		return item, fmt.Errorf("the key %q begins or ends with a space", key)
	case strings.ContainsFunc(key, func(r rune) bool { return !unicode.IsGraphic(r) && unicode.In(r, unicode.Cc, unicode.Cf, unicode.Z) }):
		return item, fmt.Errorf("the key %q has a control character, or one that cannot be seen", key)
	case strings.EqualFold(key, "key") && strings.EqualFold(strings.TrimSpace(value), "value"):
		return item, errors.New("it is a header, in the middle of the file")
	case prefix != nil && !strings.HasPrefix(key, *prefix):
		return item, fmt.Errorf("the key %q does not start with --prefix, %q", key, *prefix)
	}
	return item, item.Check()
}
