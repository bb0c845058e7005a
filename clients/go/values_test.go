package tidemark

import (
	"bufio"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestArgumentsAreExactOrRefused(t *testing.T) {
	type player string
	got, err := wordsOf(Command{player("ann"), []byte{0xff}, math.MinInt64, uint64(math.MaxUint64), 0.1, float32(0.1), 1e6})
	if want := (words{"ann", "\xff", "-9223372036854775808", "18446744073709551615", "0.1", "0.1", "1000000"}); !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
	for _, command := range []Command{{}, {"SET", nil}, {"SET", true}, {"EXPIRE", time.Second}, {"DEL", []string{"a"}}, {Command{"GET"}}} {
		if _, err := wordsOf(command); !errors.As(err, new(*RefusedError)) {
			t.Errorf("%v gives %v", command, err)
		}
	}
	for _, keep := range []time.Duration{-time.Second, 0, 3600, 1500 * time.Millisecond} {
		if _, err := onceOf("order", keep, nil); err == nil {
			t.Errorf("an outcome is kept for %v", keep)
		}
	}
}

func TestARequestTakesTheBytesThatWereCounted(t *testing.T) {
	for _, length := range []int{0, 9, 10, 99, 100, 1000} {
		command := words{"SET", strings.Repeat("x", length)}
		if got, want := headerBytes(2)+command.packedBytes(), len(appendRequest(nil, nil, command)); got != want {
			t.Errorf("counted %d of %d", got, want)
		}
	}
}

func TestAReplyIsReadWholeOrNotAtAll(t *testing.T) {
	read := func(text string) (any, error) {
		return readReply(bufio.NewReaderSize(iotest.OneByteReader(strings.NewReader(text)), 16), 0)
	}
	long := strings.Repeat("x", 40)
	text := "*6\r\n$42\r\n\r\n" + long + "\r\n:-7\r\n$-1\r\n*1\r\n+OK\r\n-ERR " + long + "\r\n$0\r\n\r\n"
	want := []any{"\r\n" + long, int64(-7), nil, []any{"OK"}, &CommandError{"ERR", "ERR " + long}, ""}
	if got, err := read(text); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
	damaged := []string{"\r\n", "?1\r\n", ":x\r\n", "$-2\r\n", "$1\r\nab\r\n", "$99999999999\r\n", "*99999999999\r\n", strings.Repeat("*1\r\n", 2000) + ":1\r\n"}
	for length := range len(text) {
		damaged = append(damaged, text[:length])
	}
	for _, text := range damaged {
		if got, err := read(text); err == nil {
			t.Errorf("%q gives %v", text, got)
		}
	}
}

func TestRepliesAreConvertedOrRefused(t *testing.T) {
	if got, err := Int("-9223372036854775808", nil); got != math.MinInt64 || err != nil {
		t.Error(got, err)
	}
	if got, err := Float("inf", nil); !math.IsInf(got, 1) || err != nil {
		t.Error(got, err)
	}
	if got, err := Map([]any{"sword", "1", "axe", "2"}, nil); fmt.Sprint(got.Names()) != "[sword axe]" || got.Get("sword") != "1" || err != nil {
		t.Error(got, err)
	}
	if _, err := Strings([]any{"a", nil}, nil); err != ErrNil {
		t.Error(err)
	}
	if _, err := Int(&CommandError{"WRONGTYPE", "WRONGTYPE no"}, nil); !HasCode(err, "WRONGTYPE") {
		t.Error(err)
	}
	if _, err := String(int64(1), nil); err == nil {
		t.Error("an integer is a string")
	}
}

func TestSlotsAreRedisClusters(t *testing.T) {
	for key, want := range map[string]int{"123456789": 12739, "x{a}{b}": 15495, "a": 15495, "": 0} {
		if got := slotOf(key); got != want {
			t.Errorf("%q is in slot %d", key, got)
		}
	}
	if slotOf("{}{a}") == slotOf("a") || slotOf("{a") == slotOf("a") {
		t.Error("an empty or unclosed tag counts")
	}
}

func TestOnlyABlockingCommandHasMoreTime(t *testing.T) {
	for command, want := range map[string]time.Duration{
		"blpop jobs 1.5":        1500 * time.Millisecond,
		"BLMPOP 0 1 jobs":       forever,
		"BLPOP jobs 1e300":      forever,
		"BLPOP":                 0,
		"BLPOP jobs nan":        0,
		"XREAD BLOCK":           0,
		"XREAD STREAMS BLOCK 5": 0,
		"XREADGROUP GROUP BLOCK STREAMS BLOCK 20 STREAMS s >": 20 * time.Millisecond,
	} {
		if got := blockingTime(strings.Fields(command)); got != want {
			t.Errorf("%s may block for %v", command, got)
		}
	}
}

func TestABadURLIsRefusedWithoutItsPassword(t *testing.T) {
	for _, urls := range []string{"", "host:6379", "http://:secret@host", "redis://:secret@host:port", "redis://:secret@host/x",
		"redis://:secret@host?db=1", "redis://a/1 redis://b/2"} {
		if _, err := NewClient(strings.Fields(urls), Options{}); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v", urls, err)
		}
	}
}
