package tidemark

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
)

// A reply past these is taken for damage, so that it cannot exhaust the memory or the stack.
const (
	maxStringBytes = 512 << 20
	maxDepth       = 1024
)

var errProtocol = errors.New("the reply is not RESP2")

func appendRequest(to []byte, prefix, command words) []byte {
	to = appendHeader(to, '*', len(prefix)+len(command))
	for _, part := range [...]words{prefix, command} {
		for _, word := range part {
			to = append(append(appendHeader(to, '$', len(word)), word...), '\r', '\n')
		}
	}
	return to
}

func appendHeader(to []byte, kind byte, count int) []byte {
	return append(strconv.AppendInt(append(to, kind), int64(count), 10), '\r', '\n')
}

func headerBytes(count int) int {
	size := len("*0\r\n")
	for ; count >= 10; count /= 10 {
		size++
	}
	return size
}

// packedBytes is what the words take on the wire, without their request's header.
func (w words) packedBytes() (size int) {
	for _, word := range w {
		size += headerBytes(len(word)) + len(word) + 2
	}
	return size
}

// readReply gives a string, an int64, nil, a *CommandError, or a []any of those.
func readReply(from *bufio.Reader, depth int) (any, error) {
	line, err := from.ReadSlice('\n')
	if err == bufio.ErrBufferFull {
		start := string(line)
		line, err = from.ReadBytes('\n')
		line = append([]byte(start), line...)
	}
	if err != nil {
		return nil, err
	}
	if len(line) < 3 || line[len(line)-2] != '\r' || depth > maxDepth {
		return nil, errProtocol
	}
	kind, text := line[0], line[1:len(line)-2]
	switch kind {
	case '+':
		return string(text), nil
	case '-':
		message := serverError(text)
		return &CommandError{codeOf(message), string(message)}, nil
	}
	number, err := strconv.ParseInt(string(text), 10, 64)
	switch {
	case err != nil:
	case kind == ':':
		return number, nil
	case number == -1 && (kind == '$' || kind == '*'):
		return nil, nil
	case number >= 0 && number <= maxStringBytes && kind == '$':
		return readString(from, int(number))
	case number >= 0 && kind == '*':
		items := make([]any, 0, min(number, 1024))
		for range number {
			item, err := readReply(from, depth+1)
			if err != nil {
				return nil, err
			}
			items = append(items, item)
		}
		return items, nil
	}
	return nil, errProtocol
}

func readString(from *bufio.Reader, length int) (string, error) {
	var text strings.Builder
	text.Grow(length)
	for text.Len() < length {
		part, err := from.Peek(min(length-text.Len(), from.Size()))
		if err != nil {
			return "", err
		}
		text.Write(part)
		from.Discard(len(part))
	}
	if end, _ := from.Peek(2); !bytes.Equal(end, []byte("\r\n")) {
		return "", io.ErrUnexpectedEOF
	}
	from.Discard(2)
	return text.String(), nil
}
