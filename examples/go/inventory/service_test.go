package main

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"tidemark/internal/cluster"
)

// TestMain lets the tests start this program as the service.
func TestMain(m *testing.M) {
	switch os.Getenv("INVENTORY_ON") {
	case "tidemark":
		main()
	case "valkey":
		mainOnValkey()
	default:
		m.Run()
	}
}

func startService(t testing.TB, on, address string, urls []string, variables ...string) *exec.Cmd {
	program := exec.Command(os.Args[0], "-listen", address, "-tidemark", strings.Join(urls, ","))
	program.Env, program.Stderr = append(append(os.Environ(), "INVENTORY_ON="+on), variables...), os.Stderr
	cluster.Run(t, program, "listening")
	return program
}

// freeAddress is one that no outgoing connection can take while its service restarts.
func freeAddress(t testing.TB, number int) string {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.2.%d:0", 1+number))
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return listener.Addr().String()
}

type reply struct {
	status int
	body   string
}

var browser = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

// call gives the status 0 if there was no answer.
func call(method, address, path, body string) reply {
	request, _ := http.NewRequest(method, "http://"+address+path, strings.NewReader(body))
	response, err := browser.Do(request)
	if err != nil {
		return reply{0, err.Error()}
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return reply{0, err.Error()}
	}
	return reply{response.StatusCode, strings.TrimSpace(string(text))}
}

func TestCalls(t *testing.T) {
	address := freeAddress(t, 0)
	startService(t, "tidemark", address, cluster.Start(t, 1, "--shards", "4", "--workers", "2").URLs(cluster.Durable))

	readme, _ := os.ReadFile("README.md")
	shown := regexp.MustCompile(`\$ curl -s (?:-X (\w+) )?localhost:8080(\S+)(?: -d '(.*)')?\n(.*)`).FindAllStringSubmatch(string(readme), -1)
	if len(shown) != strings.Count(string(readme), "$ curl") || len(shown) == 0 {
		t.Fatal("cannot read the README's calls")
	}
	for _, it := range shown {
		if got := call(it[1], address, it[2], it[3]); got != (reply{200, it[4]}) {
			t.Fatalf("%s gives %v", it[0], got)
		}
	}

	const sword = `{"buyer": "ann", "seller": "bob", "item": "sword", "count": %s, "price": %s}`
	for _, it := range []struct {
		id, count, price string
		status           int
	}{
		{"77", "1", "31", 409},
		{"dear", "1", "71", 402},
		{"many", "2", "1", 402},
		{"negative", "1", "-5", 400},
		{"fraction", "1.5", "5", 400},
		{"huge", "1", "9223372036854775807", 400},
		{"long", "1", strings.Repeat(" ", maxBodyBytes) + "5", 400},
		{strings.Repeat("x", maxNameBytes+1), "1", "5", 400},
	} {
		if got := call("PUT", address, "/orders/"+it.id, fmt.Sprintf(sword, it.count, it.price)); got.status != it.status {
			t.Errorf("order %s gives %v", it.id, got)
		}
	}
	for player, want := range map[string]string{"ann": `{"gold":70,"sword":1}`, "bob": `{"gold":30,"sword":1}`, "nobody": `{}`} {
		if got := call("GET", address, "/players/"+player, ""); got != (reply{200, want}) {
			t.Errorf("%s has %v", player, got)
		}
	}
}
