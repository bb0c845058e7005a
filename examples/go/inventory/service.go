package main

import (
	"context"
	"encoding/json"
	"errors"
	"log"
	"net/http"
	"strconv"
	"time"

	"tidemark"
)

const (
	// How long an id is remembered. Callers must stop repeating a request well before then.
	keepOutcome  = time.Hour
	maxNameBytes = 128
	maxBodyBytes = 4096
	maxAmount    = 1 << 40
)

// store is what the service needs of a *tidemark.Client.
type store interface {
	ChainOnce(ctx context.Context, key string, keep time.Duration, steps ...tidemark.Command) ([]any, error)
	DoIdempotent(ctx context.Context, command ...any) (any, error)
}

// A player's inventory is a hash of counts, in which gold is an item like any other.
type service struct{ db store }

func inventoryOf(player string) string { return "inventory:" + player }

func (s service) routes() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /orders/{id}", s.order)
	mux.HandleFunc("PUT /grants/{id}", s.grant)
	mux.HandleFunc("GET /players/{player}", s.player)
	return mux
}

type order struct {
	Buyer  string `json:"buyer"`
	Seller string `json:"seller"`
	Item   string `json:"item"`
	Count  int64  `json:"count"`
	Price  int64  `json:"price"`
}

// A receipt is what the buyer had just after each step.
type receipt struct {
	Gold  any `json:"gold"`
	Count any `json:"count"`
}

func (s service) order(w http.ResponseWriter, r *http.Request) {
	var o order
	id := r.PathValue("id")
	if !decode(w, r, &o) || !areNames(id, o.Buyer, o.Seller, o.Item) || !isAmount(o.Count) || !isAmount(o.Price) {
		fail(w, http.StatusBadRequest, "give a buyer, a seller, an item, and a positive count and price")
		return
	}
	buyer, seller := inventoryOf(o.Buyer), inventoryOf(o.Seller)
	replies, err := s.db.ChainOnce(r.Context(), "order:"+id, keepOutcome,
		tidemark.Command{"HDEBIT", buyer, "gold", o.Price},
		tidemark.Command{"HDEBIT", seller, o.Item, o.Count},
		tidemark.Command{"HINCRBY", seller, "gold", o.Price},
		tidemark.Command{"HINCRBY", buyer, o.Item, o.Count},
	)
	if err != nil {
		explain(w, err)
		return
	}
	answer(w, http.StatusOK, receipt{Gold: replies[0], Count: replies[3]})
}

type grant struct {
	Player string `json:"player"`
	Item   string `json:"item"`
	Count  int64  `json:"count"`
}

func (s service) grant(w http.ResponseWriter, r *http.Request) {
	var g grant
	id := r.PathValue("id")
	if !decode(w, r, &g) || !areNames(id, g.Player, g.Item) || !isAmount(g.Count) {
		fail(w, http.StatusBadRequest, "give a player, an item, and a positive count")
		return
	}
	replies, err := s.db.ChainOnce(r.Context(), "grant:"+id, keepOutcome,
		tidemark.Command{"HINCRBY", inventoryOf(g.Player), g.Item, g.Count})
	if err != nil {
		explain(w, err)
		return
	}
	answer(w, http.StatusOK, map[string]any{"count": replies[0]})
}

func (s service) player(w http.ResponseWriter, r *http.Request) {
	fields, err := tidemark.Map(s.db.DoIdempotent(r.Context(), "HGETALL", inventoryOf(r.PathValue("player"))))
	counts := make(map[string]int64, fields.Len())
	for _, item := range fields.Names() {
		if counts[item], err = strconv.ParseInt(fields.Get(item), 10, 64); err != nil {
			break
		}
	}
	if err != nil {
		explain(w, err)
		return
	}
	answer(w, http.StatusOK, counts)
}

// explain gives a 4xx status for an outcome, which is final, and 503 for anything else.
func explain(w http.ResponseWriter, err error) {
	switch {
	case tidemark.HasCode(err, "INSUFFICIENT"):
		fail(w, http.StatusPaymentRequired, "the buyer lacks the gold, or the seller the items")
	case tidemark.HasCode(err, "CONFLICT"):
		fail(w, http.StatusConflict, "another request has this id")
	case errors.As(err, new(*tidemark.CommandError)), errors.As(err, new(*tidemark.NeedsRepairError)):
		fail(w, http.StatusUnprocessableEntity, err.Error())
	default:
		log.Print(err)
		w.Header().Set("Retry-After", "1")
		fail(w, http.StatusServiceUnavailable, "the outcome is not known yet; send the same request again")
	}
}

func decode(w http.ResponseWriter, r *http.Request, into any) bool {
	return json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(into) == nil
}

func areNames(names ...string) bool {
	for _, name := range names {
		if name == "" || len(name) > maxNameBytes {
			return false
		}
	}
	return true
}

func isAmount(amount int64) bool { return amount > 0 && amount <= maxAmount }

func fail(w http.ResponseWriter, status int, why string) {
	answer(w, status, map[string]string{"error": why})
}

func answer(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	json.NewEncoder(w).Encode(body)
}
