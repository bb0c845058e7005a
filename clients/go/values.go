package tidemark

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A gateway's limits on one request.
const (
	maxRequestBytes = 64 << 20
	maxRequestWords = 1 << 20
)

// A Command is a name and its arguments: strings, byte slices, integers and floats.
type Command []any

// words is a command as it is sent. Nothing changes it once it is made.
type words []string

func wordsOf(command Command) (words, error) {
	return appendWords(make(words, 0, len(command)), command)
}

func appendWords(to words, command Command) (words, error) {
	if len(command) == 0 {
		return nil, refusef("give a command's name")
	}
	for _, arg := range command {
		word, ok := wordOf(arg)
		if !ok {
			return nil, refusef("an argument must be a string, bytes or a number, not %T", arg)
		}
		to = append(to, word)
	}
	return to, nil
}

func wordOf(arg any) (string, bool) {
	switch arg := arg.(type) {
	case string:
		return arg, true
	case []byte:
		return string(arg), true
	case time.Duration: // It would be sent as nanoseconds, which no command takes.
		return "", false
	}
	switch value := reflect.ValueOf(arg); {
	case value.Kind() == reflect.String:
		return value.String(), true
	case value.Kind() == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return string(value.Bytes()), true
	case value.CanInt():
		return strconv.FormatInt(value.Int(), 10), true
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10), true
	case value.CanFloat():
		return strconv.FormatFloat(value.Float(), 'f', -1, value.Type().Bits()), true
	}
	return "", false
}

// wholeOf makes a chain or a transaction, in which each step follows its count of words.
func wholeOf(steps []Command, head ...string) (whole words, err error) {
	count := len(head)
	for _, step := range steps {
		count += 1 + len(step)
	}
	whole = append(make(words, 0, count), head...)
	for _, step := range steps {
		if whole, err = appendWords(append(whole, strconv.Itoa(len(step))), step); err != nil {
			return nil, err
		}
	}
	return whole, nil
}

func onceOf(key string, keep time.Duration, steps []Command) (words, error) {
	if keep < time.Second || keep%time.Second != 0 {
		return nil, refusef("an outcome is kept for a whole number of seconds, not %v", keep)
	}
	return wholeOf(steps, "CHAIN", "ONCE", key, strconv.FormatInt(int64(keep/time.Second), 10))
}

func (w words) is(name string) bool { return strings.EqualFold(w[0], name) }

func (w words) isChainOnce() bool { return w.is("CHAIN") && len(w) > 2 && w[1:].is("ONCE") }

func (w words) clone() []string { return slices.Clone([]string(w)) }

// checkSize refuses a command that no gateway would take behind this prefix.
func (w words) checkSize(prefix words) error {
	count := len(prefix) + len(w)
	if count > maxRequestWords || headerBytes(count)+prefix.packedBytes()+w.packedBytes() > maxRequestBytes {
		return refusef("the command is too large to send; split it")
	}
	return nil
}

// outcomeOf turns the reply of a command that ran into what its call returns.
func outcomeOf(command words, reply any) (any, error) {
	if failed, ok := reply.(*CommandError); ok {
		return nil, failed
	}
	if steps, ok := reply.([]any); ok && command.is("CHAIN") {
		for _, step := range steps {
			if _, failed := step.(*CommandError); failed {
				return nil, &NeedsRepairError{steps}
			}
		}
	}
	return reply, nil
}

// Int converts a reply, or passes its error on, as in Int(session.Do(ctx, "GET", key)).
func Int(reply any, err error) (int64, error) {
	if text, ok := reply.(string); ok && err == nil {
		return strconv.ParseInt(text, 10, 64)
	}
	return as[int64](reply, err)
}

// Float is like [Int], for a score or another float.
func Float(reply any, err error) (float64, error) {
	text, err := String(reply, err)
	if err != nil {
		return 0, err
	}
	return strconv.ParseFloat(text, 64)
}

// String is like [Int], for a string, which may hold any bytes.
func String(reply any, err error) (string, error) { return as[string](reply, err) }

// Values is like [Int], for an array.
func Values(reply any, err error) ([]any, error) { return as[[]any](reply, err) }

// Strings is like [Int], for an array with no nil in it.
func Strings(reply any, err error) ([]string, error) {
	items, err := Values(reply, err)
	if err != nil {
		return nil, err
	}
	texts := make([]string, len(items))
	for at, item := range items {
		if texts[at], err = String(item, nil); err != nil {
			return nil, err
		}
	}
	return texts, nil
}

// Fields are names and their values, in the order of their reply. A Go map has another order in
// each loop, so [Session.Run] could not replay an action that looped over one.
type Fields struct {
	names  []string
	values map[string]string
}

// Names gives each name, always in the same order.
func (f Fields) Names() []string { return slices.Clone(f.names) }

// Get gives a name's value, or "" if there is none.
func (f Fields) Get(name string) string { return f.values[name] }

// Has reports whether a name is there.
func (f Fields) Has(name string) bool { _, ok := f.values[name]; return ok }

// Len gives the number of names.
func (f Fields) Len() int { return len(f.names) }

// Map is like [Int], for names and values in turn, as HGETALL gives them.
func Map(reply any, err error) (Fields, error) {
	texts, err := Strings(reply, err)
	if err != nil {
		return Fields{}, err
	}
	if len(texts)%2 != 0 {
		return Fields{}, fmt.Errorf("tidemark: a reply of %d items is not made of pairs", len(texts))
	}
	fields := Fields{values: make(map[string]string, len(texts)/2)}
	for at := 0; at < len(texts); at += 2 {
		if !fields.Has(texts[at]) {
			fields.names = append(fields.names, texts[at])
		}
		fields.values[texts[at]] = texts[at+1]
	}
	return fields, nil
}

func as[T any](reply any, err error) (value T, _ error) {
	if err != nil {
		return value, err
	}
	switch reply := reply.(type) {
	case T:
		return reply, nil
	case nil:
		return value, ErrNil
	case *CommandError:
		return value, reply
	}
	return value, fmt.Errorf("tidemark: the reply is a %T, not a %T", reply, value)
}
