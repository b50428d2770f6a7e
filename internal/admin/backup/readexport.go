package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"unicode/utf8"

	"github.com/brightgate/tutti/internal/protocol/bulk"
	"github.com/brightgate/tutti/internal/protocol/elapsed"
	"github.com/brightgate/tutti/internal/protocol/table"
)

// longestLine has room for the largest value, with every byte escaped.
const longestLine = 7 * table.MaxValueBytes

var errLongLine = fmt.Errorf("it is too long; a value may have at most %d bytes", table.MaxValueBytes)

// readExport takes the Lines that Export writes.
func (s *Show) readExport(in *bufio.Reader, prefix *string) error {
	lines, number, began, ended := bufio.NewScanner(in), 0, false, false
	lines.Buffer(nil, longestLine)
	var one bytes.Reader
	decoder, decoded := json.NewDecoder(&one), int64(0)
	decoder.DisallowUnknownFields()
	for lines.Scan() {
		text := bytes.TrimSpace(lines.Bytes())
		if number++; len(text) == 0 {
			continue
		}
		var l Line
		one.Reset(text)
		err := decoder.Decode(&l)
		switch decoded += int64(len(text)); {
		case !utf8.Valid(text):
			err = errors.New("it is not UTF-8")
		case err != nil:
			err = explainJSON(err)
		case decoder.InputOffset() != decoded:
			err = errors.New("it goes on after its object")
		case ended:
			err = errors.New(`it follows the line of type "end"`)
		case !began:
			began, err = true, s.begin(&l, prefix)
		case l.Type == "end" && (l.Keys == nil || *l.Keys != s.Keys):
			err = fmt.Errorf(`"keys" is not %d, which is how many the file has; correct it if you have added or removed lines`, s.Keys)
		case l.Type == "end":
			ended = true
		default:
			err = s.addLine(&l, number)
		}
		if err == nil {
			err = checkSpelling(text)
		}
		if err != nil && lines.Err() == nil {
			return &lineError{number, err}
		}
	}
	switch err := lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return &lineError{number + 1, errLongLine}
	case err == nil && !ended:
		return &lineError{number, errors.New(`the file stops here, without a line of type "end", so it is incomplete`)}
	}
	return lines.Err()
}

// checkSpelling refuses what encoding/json would change without a word in a valid line.
func checkSpelling(line []byte) error {
	names := make([][]byte, 0, 8)
	for start := bytes.IndexByte(line, '"'); start >= 0; start = bytes.IndexByte(line, '"') {
		end := start + 1
		for ; line[end] != '"'; end++ {
			if line[end] != '\\' {
				continue
			} else if pair := surrogates.Find(line[end:]); len(pair) == len(`\ud800`) {
				return fmt.Errorf("it has half of a UTF-16 pair, %s; give text that is not UTF-8 in a field that ends in _base64", pair)
			} else {
				end += max(len(pair)-1, 1)
			}
		}
		text := line[start+1 : end]
		if line = bytes.TrimSpace(line[end+1:]); line[0] != ':' {
			continue
		} else if bytes.ContainsFunc(text, func(r rune) bool { return r > 'z' || 'A' <= r && r < '_' }) || slices.ContainsFunc(names, func(name []byte) bool { return bytes.Equal(name, text) }) {
			return fmt.Errorf("the field %q is given twice, or is not spelled in plain lower case", text)
		}
		names = append(names, text)
	}
	return nil
}

var surrogates = regexp.MustCompile(`^(?i:\\ud[89ab]..\\ud[c-f]..|\\ud[89a-f]..)`)

func explainJSON(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
		return fmt.Errorf("%q cannot be a JSON %s", wrong.Field, wrong.Value)
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("its JSON object is cut short")
	}
	return fmt.Errorf("it is not a JSON object as `tutti export` writes them: %w", err)
}

func (s *Show) begin(l *Line, expected *string) (err error) {
	s.Cluster, s.At, s.ClosedSlots, s.IsExport = l.Cluster, l.At, l.ClosedSlots, true
	switch s.Prefix, err = either("prefix", l.Prefix, l.PrefixBase64); {
	case l.Type != "export":
		return errors.New(`the first line must have the type "export"`)
	case l.Format != exportFormat && l.Format != formatWithClosedSlots:
		return fmt.Errorf("the file has format %d, and this release reads formats %d and %d", l.Format, exportFormat, formatWithClosedSlots)
	case len(s.Prefix) > table.MaxKeyBytes:
		return fmt.Errorf("a prefix may have at most %d bytes", table.MaxKeyBytes)
	case err == nil && expected != nil && *expected != string(s.Prefix):
		return fmt.Errorf("this is an export of the prefix %q, and --prefix cannot change that", s.Prefix)
	}
	return err
}

// either is the reverse of textOr.
func either(field string, text *string, binary []byte) ([]byte, error) {
	if (text == nil) == (binary == nil) {
		return nil, fmt.Errorf("it must have either %q or %q", field, field+"_base64")
	} else if text != nil {
		return []byte(*text), nil
	}
	return binary, nil
}

func (s *Show) addLine(l *Line, number int) error {
	item, err := itemOf(l)
	if err == nil {
		err = item.Check()
	}
	inside, ofPool := bytes.HasPrefix(item.Key, s.Prefix), bytes.HasPrefix(item.Pool, s.Prefix)
	if err == nil && !inside && item.Form == 0 {
		err = fmt.Errorf("the key %q does not start with the first line's prefix, %q", item.Key, s.Prefix)
	}
	if err != nil {
		return err
	} else if !inside {
		s.Outside++
	}
	item.Line = number
	s.add(&item, !inside || item.Form == table.ClaimForm && !ofPool)
	return nil
}

// itemOf is the reverse of lineOf.
func itemOf(l *Line) (item bulk.Item, err error) {
	hasValue, hasPool := l.Value != nil || l.ValueBase64 != nil || l.Guarded, l.Pool != nil || l.PoolBase64 != nil || l.Amount != 0 || l.Used != 0 || l.MakesPool
	if item.Key, err = either("key", l.Key, l.KeyBase64); l.Type != "string" && l.Type != "pool" && l.Type != "claim" {
		return item, fmt.Errorf(`its type is %q, and must be "string", "pool" or "claim"`, l.Type)
	}
	end := *cmp.Or(l.Left, l.Expires, new(int64(1)))
	switch {
	case err != nil:
	case hasValue && l.Type != "string", hasPool && l.Type != "claim", l.Capacity != nil && l.Type == "string":
		err = fmt.Errorf("it has a field that no %s has", l.Type)
	case end < 1 || end > table.LatestEnd || l.Left != nil && l.Expires != nil:
		err = errors.New(`it may have one of "left_us" and "expires_us", which must be positive, and before the year 293,000`)
	case l.Type == "string":
		item.Value, err = either("value", l.Value, l.ValueBase64)
	case l.Capacity == nil:
		err = errors.New(`it has no "capacity"`)
	case l.Type == "pool":
		item.Form, item.Capacity = table.PoolForm, *l.Capacity
	default:
		item.Form, item.Capacity, item.Amount, item.Used, item.MakesPool = table.ClaimForm, *l.Capacity, l.Amount, l.Used, l.MakesPool
		item.Pool, err = either("pool", l.Pool, l.PoolBase64)
	}
	if item.Guarded, item.Reserve = l.Guarded, l.Reserve; l.Left != nil {
		item.Timer = table.Duration(elapsed.Time(end))
	} else if l.Expires != nil {
		item.Timer = table.Date(table.Wall(end))
	}
	return item, err
}
