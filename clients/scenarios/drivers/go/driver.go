// The driver of the Go library.
package main

import (
	"bufio"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"tidemark"
	"tidemark/examples/trade"
)

var (
	ctx      = context.Background()
	client   *tidemark.Client
	sessions = map[string]*tidemark.Session{}
	steered  *steeredRun
)

// A steeredRun's action only waits, so that the runner can send its commands.
type steeredRun struct {
	action *tidemark.Action
	cancel context.CancelFunc
	called chan *tidemark.Action
	goOn   chan struct{}
	ended  chan error
}

func begin(session *tidemark.Session) *steeredRun {
	ctx, cancel := context.WithCancel(ctx)
	r := &steeredRun{nil, cancel, make(chan *tidemark.Action), make(chan struct{}), make(chan error)}
	go func() {
		r.ended <- session.Run(ctx, func(action *tidemark.Action) error {
			r.called <- action
			<-r.goOn
			return nil
		})
	}()
	return r
}

func (r *steeredRun) hasEnded() (bool, error) {
	select {
	case r.action = <-r.called:
		return false, nil
	case err := <-r.ended:
		return true, err
	}
}

// dial stands in for redirect.c, since Go does not connect through the C library.
func dial(ctx context.Context, network, address string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, strings.Replace(address, "127.0.0.", "127.0.1.", 1))
}

func number(word string) int64 {
	value, _ := strconv.ParseInt(word, 10, 64)
	return value
}

func execute(ctx context.Context, do func(context.Context, ...any) (any, error), words []string) (any, error) {
	var command []any
	for _, word := range words {
		buffer, _ := hex.DecodeString(word[1:])
		defer clear(buffer)
		command = append(command, buffer)
	}
	return do(ctx, command...)
}

func play(player, count int64) (replies []any, err error) {
	session, err := client.Session(ctx)
	for err == nil && int64(len(replies)) < count {
		var reply any
		reply, err = session.Do(ctx, "INCR", fmt.Sprint("n:", player))
		if replies = append(replies, reply); err == nil && len(replies)%100 == 0 {
			err = session.WaitCommitted(ctx)
		}
	}
	return replies, err
}

func crowd(size, count int64) (any, error) {
	replies, failures := make([]any, size), make([]error, size)
	var players sync.WaitGroup
	for player := range size {
		players.Add(1)
		go func() {
			defer players.Done()
			replies[player], failures[player] = play(player, count)
		}()
	}
	players.Wait()
	return replies, errors.Join(failures...)
}

func obey(verb, first string, rest []string) (reply any, err error) {
	session := sessions[first]
	switch verb {
	case "connect":
		client, err = tidemark.NewClient(rest[1:], tidemark.Options{
			Patience: time.Duration(cmp.Or(number(first), -1)) * time.Millisecond,
			Timeout:  time.Duration(number(rest[0])) * time.Millisecond,
			Dial:     dial,
		})
	case "open":
		if len(rest) == 0 {
			sessions[first], err = client.Session(ctx)
		} else {
			sessions[first], err = client.Resume(ctx, rest[0])
		}
	case "execute":
		return execute(ctx, session.Do, rest)
	case "abandon":
		ctx, cancel := context.WithCancel(ctx)
		defer time.AfterFunc(time.Duration(number(rest[0]))*time.Microsecond, cancel).Stop()
		return execute(ctx, session.Do, rest[1:])
	case "resolve":
		return session.Resolve(ctx)
	case "wait":
		return true, session.WaitCommitted(ctx)
	case "acknowledge":
		err = session.Acknowledge(ctx)
	case "token":
		token, err := session.Token()
		return plainText(token), err
	case "issued":
		return session.Issued(), nil
	case "trade":
		return trade.Pay(ctx, session, rest[0], rest[1], number(rest[2]))
	case "once":
		keep, _ := time.ParseDuration(rest[1] + "s")
		return session.ChainOnce(ctx, rest[0], keep, tidemark.Command{"DEBIT", rest[2], rest[4]}, tidemark.Command{"INCRBY", rest[3], rest[4]})
	case "transact":
		replies, err := session.Transaction(ctx, tidemark.Command{"INCR", rest[0]}, tidemark.Command{"INCR", rest[1]})
		if err != nil {
			return nil, err
		}
		return replies[1], nil
	case "act":
		err = session.Run(ctx, func(action *tidemark.Action) (err error) {
			if reply, err = action.Do(ctx, "DEBIT", rest[0], rest[2]); err == nil {
				_, err = action.Do(ctx, "INCRBY", rest[1], rest[2])
			}
			return err
		})
	case "begin":
		steered = begin(session)
		return steered.hasEnded()
	case "step":
		return execute(ctx, steered.action.Do, rest)
	case "end":
		steered.goOn <- struct{}{}
		return steered.hasEnded()
	case "cancel":
		steered.cancel()
		steered.goOn <- struct{}{}
		if _, err := steered.hasEnded(); !errors.Is(err, tidemark.ErrAbandoned) {
			return nil, fmt.Errorf("the run was not abandoned: %v", err)
		}
	case "crowd":
		return crowd(number(first), number(rest[0]))
	default:
		err = fmt.Errorf("no verb %s", verb)
	}
	return reply, err
}

// plainText is not given in hex.
type plainText string

func toJSON(value any) any {
	switch value := value.(type) {
	case string:
		return hex.EncodeToString([]byte(value))
	case *tidemark.CommandError:
		return map[string]any{"failed": value.Code}
	case []string:
		if value == nil {
			return nil
		}
		return eachToJSON(value)
	case []any:
		return eachToJSON(value)
	}
	return value
}

func eachToJSON[T any](values []T) []any {
	items := []any{}
	for _, value := range values {
		items = append(items, toJSON(value))
	}
	return items
}

func describe(err error) map[string]any {
	answer := map[string]any{"error": "other", "text": err.Error()}
	for sentinel, kind := range map[error]string{
		tidemark.ErrUnavailable:    "unavailable",
		tidemark.ErrBadToken:       "bad token",
		tidemark.ErrEnded:          "ended",
		tidemark.ErrBusy:           "busy",
		tidemark.ErrNothingInDoubt: "nothing",
	} {
		if errors.Is(err, sentinel) {
			answer["error"] = kind
		}
	}
	switch err := err.(type) {
	case *tidemark.CommandError:
		answer["error"], answer["code"] = "command", err.Code
	case *tidemark.RefusedError:
		answer["error"] = "refused"
	case *tidemark.NeedsRepairError:
		answer["error"] = "needs repair"
	case *tidemark.InDoubtError:
		answer["error"], answer["is_final"], answer["command"] = "in doubt", err.Final, toJSON(err.Command[0])
	case *tidemark.UnresolvedError:
		answer["error"], answer["command"] = "unresolved", toJSON(err.Earlier[0])
	case *tidemark.RollbackError:
		var lost []any
		for _, operation := range err.Lost {
			lost = append(lost, []any{operation.Number, toJSON(operation.Command)})
		}
		answer["error"], answer["kept"], answer["lost"] = "rollback", err.Kept, lost
	}
	if errors.Is(err, context.Canceled) {
		answer["error"] = "abandoned"
	}
	return answer
}

func main() {
	for lines := bufio.NewReader(os.Stdin); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		words := strings.Fields(line)
		reply, err := obey(words[0], words[1], words[2:])
		answer := map[string]any{"ok": toJSON(reply)}
		if err != nil {
			answer = describe(err)
		}
		text, _ := json.Marshal(answer)
		fmt.Printf("= %s\n", text)
	}
}
