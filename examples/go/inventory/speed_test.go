package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidemark"
	"tidemark/internal/cluster"
)

const (
	marketPlayers = 10_000
	runFor        = 3 * time.Second
)

// One order or grant as a script, which on a single server is whole and happens once too.
const onceScript = `
local outcome = redis.call('GET', KEYS[1])
if outcome then return cjson.decode(outcome) end
for at = 2, #KEYS do
  local amount = tonumber(ARGV[2 * at - 1])
  if amount < 0 and tonumber(redis.call('HGET', KEYS[at], ARGV[2 * at - 2]) or 0) < -amount then
    return redis.error_reply('INSUFFICIENT balance')
  end
end
local replies = {}
for at = 2, #KEYS do replies[at - 1] = redis.call('HINCRBY', KEYS[at], ARGV[2 * at - 2], ARGV[2 * at - 1]) end
redis.call('SET', KEYS[1], cjson.encode(replies), 'EX', ARGV[1])
return replies`

// valkey uses the same library, so that it too has every goroutine's commands pipelined.
type valkey struct {
	*tidemark.Client
	script any
}

func (v valkey) ChainOnce(ctx context.Context, key string, keep time.Duration, steps ...tidemark.Command) ([]any, error) {
	command := append(make([]any, 0, 5+3*len(steps)), "EVALSHA", v.script, 1+len(steps), key)
	for _, step := range steps {
		command = append(command, step[1])
	}
	command = append(command, int(keep.Seconds()))
	for _, step := range steps {
		if step[0] == "HDEBIT" {
			step[3] = -step[3].(int64)
		}
		command = append(command, step[2], step[3])
	}
	return tidemark.Values(v.DoIdempotent(ctx, command...))
}

func mainOnValkey() {
	client, _ := tidemark.NewClient(os.Args[4:], tidemark.Options{})
	script, err := client.Do(context.Background(), "SCRIPT", "LOAD", onceScript)
	if err == nil {
		err = serve(os.Args[2], valkey{client, script})
	}
	if err != nil {
		log.Fatal(err)
	}
}

// BenchmarkOrders runs one service on two cores, and callers who each wait for their last order.
// Each run takes runFor, whatever b.N is.
func BenchmarkOrders(b *testing.B) {
	for _, callers := range []int{64, 1024, 4096} {
		b.Run(fmt.Sprint(callers, "/tidemark"), func(b *testing.B) {
			c := cluster.Start(b, 3, "--copies", "2", "--workers", "6", "--shards", "24", "--gateway-threads", "2")
			c.Healthy()
			timeOrders(b, "tidemark", c.URLs(cluster.Durable), callers)
		})
		b.Run(fmt.Sprint(callers, "/valkey"), func(b *testing.B) {
			timeOrders(b, "valkey", []string{cluster.Valkey(b)}, callers)
		})
		b.Run(fmt.Sprint(callers, "/valkey-syncing"), func(b *testing.B) {
			timeOrders(b, "valkey", []string{cluster.Valkey(b, "--appendonly", "yes", "--appendfsync", "always")}, callers)
		})
	}
}

func timeOrders(b *testing.B, on string, urls []string, callers int) {
	address := freeAddress(b, 0)
	service := startService(b, on, address, urls, "GOMAXPROCS=2")
	client, _ := tidemark.NewClient(urls, tidemark.Options{})
	defer client.Close()
	var running sync.WaitGroup
	each := func(count int, work func(int) error) {
		for number := range count {
			running.Add(1)
			go func() {
				defer running.Done()
				if err := work(number); err != nil {
					b.Error(err)
				}
			}()
		}
		running.Wait()
	}
	each(marketPlayers, func(player int) error {
		_, err := client.Do(context.Background(), "HSET", inventoryOf(fmt.Sprint(player)), "gold", 1<<30, "sword", 1<<30)
		return err
	})

	waits, bought, began := make([][]time.Duration, callers), make([]map[int]int64, callers), time.Now()
	each(callers, func(caller int) error {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		defer socket.Close()
		// A few sellers are far busier than the rest.
		sellers := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, marketPlayers-1)
		from := bufio.NewReader(socket)
		bought[caller] = map[int]int64{}
		for sentAt := time.Now(); sentAt.Sub(began) < runFor; sentAt = time.Now() {
			buyer, seller := rand.IntN(marketPlayers), int(sellers.Uint64())
			body := fmt.Sprintf(`{"buyer":"%d","seller":"%d","item":"sword","count":1,"price":3}`, buyer, seller)
			fmt.Fprintf(socket, "PUT /orders/%d-%d HTTP/1.1\r\nHost: shop\r\nContent-Length: %d\r\n\r\n%s", caller, len(waits[caller]), len(body), body)
			response, err := http.ReadResponse(from, nil)
			if err != nil {
				return err
			}
			if text, _ := io.ReadAll(response.Body); response.StatusCode != 200 {
				return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(text)))
			}
			waits[caller] = append(waits[caller], time.Since(sentAt))
			bought[caller][buyer]++
			bought[caller][seller]--
		}
		return nil
	})
	took := time.Since(began)
	service.Process.Signal(syscall.SIGTERM)
	service.Wait()

	var net [marketPlayers]int64
	for _, own := range bought {
		for player, count := range own {
			net[player] += count
		}
	}
	each(marketPlayers, func(player int) error {
		counts, err := tidemark.Strings(client.DoIdempotent(context.Background(), "HMGET", inventoryOf(fmt.Sprint(player)), "gold", "sword"))
		if err == nil && fmt.Sprint(counts) != fmt.Sprint([]int64{1<<30 - 3*net[player], 1<<30 + net[player]}) {
			err = fmt.Errorf("player %d has %v after buying %d", player, counts, net[player])
		}
		return err
	})
	all := slices.Concat(waits...)
	if b.Failed() {
		return
	}
	slices.Sort(all)
	used := service.ProcessState.UserTime() + service.ProcessState.SystemTime()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(len(all))/took.Seconds(), "orders/s")
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(used.Seconds()*1e6/float64(len(all)), "service-µs/order")
}
