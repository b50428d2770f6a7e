package backup

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/transform"

	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/kv"
)

// A sheet is how a CSV file is laid out.
type sheet struct {
	comma rune
	// skipped counts the lines up to the first key, and titles those of them above a header.
	skipped, titles int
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
	lines := record.FindAllString(string(start), headerWithin)
	lineOf := func(i int) int { return 1 + strings.Count(strings.Join(lines[:i], ""), "\n") }
	for i, line := range lines {
		for _, comma := range separators {
			cells, hasMore := cellsOf(strings.ToLower(line), comma)
			key, value := slices.Index(cells, "key"), slices.Index(cells, "value")
			switch {
			case key < 0 || value < 0:
				continue
			case slices.Contains(cells[key+1:], "key") || slices.Contains(cells[value+1:], "value"):
				return sheet{}, &lineError{lineOf(i), errors.New("two columns have the same name")}
			case strings.Count(strings.Join(lines[:i+1], ""), `"`)%2 == 1 || hasMore:
				return sheet{}, &lineError{lineOf(i), errors.New("a quote in the header, or above it, is not closed")}
			}
			if row := slices.IndexFunc(lines[:i], func(line string) bool { return mayBeRow(line, comma, key, value) }); row >= 0 {
				return sheet{}, &lineError{lineOf(row), fmt.Errorf("it may be a row, but the header is on line %d; move it below that, or leave its line empty", lineOf(i))}
			}
			spaced := comma != '\t' && strings.Contains(quoted.ReplaceAllString(line, "_"), string(comma)+" ")
			return sheet{comma, lineOf(i+1) - 1, lineOf(i) - 1, key, value, len(cells), true, spaced}, nil
		}
	}
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.Trim(line, separators+" \n") != "" && !excelsHint.MatchString(line)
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
	cells, _ := cellsOf(line, comma)
	return !excelsHint.MatchString(line) && (len(filled) > 1 || len(cells) > max(key, value) && isFilled(cells[key]))
}

var (
	// A record ends at the first line end outside quotes.
	record         = regexp.MustCompile(`(?:"[^"]*"|.)*\n?`)
	quoted         = regexp.MustCompile(`"[^"]*"`)
	excelsHint     = regexp.MustCompile(`^"?sep=."?\s*$`)
	firstSeparator = regexp.MustCompile(`^(?:"(?:[^"]|"")*"|[^,;\t]*)([,;\t])`)
	// heading matches what is likelier to be a column's name than a key, if the next row's is not like it.
	heading = regexp.MustCompile(`^\pL[\pL _.#-]*$`)
)

var unseen = []*unicode.RangeTable{unicode.Cc, unicode.Cf, unicode.Zl, unicode.Zp, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector}

// cellsOf reports too whether text is left over, as when a quote in the middle of a cell has joined the next lines to this one.
func cellsOf(line string, comma rune) (_ []string, hasMore bool) {
	rows := csv.NewReader(strings.NewReader(line))
	rows.Comma, rows.LazyQuotes, rows.TrimLeadingSpace = comma, true, comma != '\t'
	cells, _ := rows.Read()
	for i := range cells {
		cells[i] = strings.TrimSpace(cells[i])
	}
	return cells, rows.InputOffset() < int64(len(line))
}

// readCSV takes rows of keys and values, as strings. Without a prefix, it finds the longest that all the keys have.
func (s *Show) readCSV(in *bufio.Reader, prefix *string) error {
	in = bufio.NewReaderSize(transform.NewReader(in, new(lineEnds)), blockBytes)
	start, err := in.Peek(blockBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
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
	s.Skipped = layout.titles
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

// lineEnds turns any run of carriage returns outside quotes, with or without a line feed, into one line feed. Within quotes it gives
// a line end one more return, since encoding/csv drops one.
type lineEnds struct {
	transform.NopResetter
	isQuoted, afterReturn bool
}

func (l *lineEnds) Transform(dst, src []byte, _ bool) (written, read int, _ error) {
	out := dst[:0]
	for i, c := range src {
		if len(out)+2 > len(dst) {
			return len(out), i, transform.ErrShortDst
		}
		switch l.isQuoted = l.isQuoted != (c == '"'); {
		case l.isQuoted && l.afterReturn && c == '\n':
			out = append(out, '\r', c)
		case l.isQuoted || c != '\r' && c != '\n':
			out = append(out, c)
		case !l.afterReturn:
			out = append(out, '\n')
		}
		l.afterReturn = c == '\r'
	}
	return len(out), len(src), nil
}

func isFilled(cell string) bool { return strings.TrimSpace(cell) != "" }

func (s *Show) settlePrefix(given *string, common *commonPrefix) error {
	if s.Keys == 0 {
		return errNoKeys
	} else if given != nil {
		s.Prefix = []byte(*given)
	} else {
		prefix, err := common.result()
		s.Prefix, s.flaw = prefix, cmp.Or(s.flaw, err)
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
	case strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' && unicode.In(r, unseen...) }):
		return item, fmt.Errorf("the key %q has a control character, or one that cannot be seen", key)
	case strings.HasSuffix(value, "\x1a"):
		return item, errors.New("its value ends with Ctrl-Z; remove that")
	case strings.EqualFold(key, "key") && strings.EqualFold(strings.TrimSpace(value), "value"):
		return item, errors.New("it is a header, in the middle of the file")
	case prefix != nil && !strings.HasPrefix(key, *prefix):
		return item, fmt.Errorf("the key %q does not start with --prefix, %q", key, *prefix)
	}
	return item, item.Check()
}
