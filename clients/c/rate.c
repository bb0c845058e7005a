// What a game server gets from the C library.
//
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     cc -O2 -Iclients/c clients/c/rate.c -Ltarget/release -ltidemark -o rate
//     ./rate 127.0.0.1:6379 [THREADS] [SESSIONS_EACH] [SECONDS] [CALLS_PER_S]
//
// Each thread has a queue. Each session adds to counters of its own, one call at a time, and every
// answer is checked. With one session, the calls block. It leaves keys named `rate:…` behind.
//
// Given a rate, it starts calls on that schedule, and times each reply from when its call was due.
// Some sessions then wait for their commit, which is timed too. The first half is only to warm up.

#include <stdio.h>
#include <stdlib.h>
#include <threads.h>
#include <time.h>

#include "tidemark.h"

enum { KEYS_PER_SESSION = 64, MAX_THREADS = 256, CALLS_PER_WAIT = 10000, MAX_BURST = 96, BUCKETS = 10000 };

// The last bucket also counts whatever took longer.
typedef struct {
    double bucket_s;
    long counts[BUCKETS];
} Histogram;

typedef struct {
    tidemark_session session;
    long answers;
    double due_s;
    int awaits_commit;
    // Its last byte is replaced to choose one of the session's keys.
    char key[48];
    size_t key_length;
} Player;

static tidemark_client client;
static int sessions_each;
static double warm_s, end_s, gap_s;
static Player *everyone;
static Histogram replies[MAX_THREADS], commits[MAX_THREADS];

static double now_s(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void check(tidemark_status status) {
    if (status == TIDEMARK_OK) return;
    fprintf(stderr, "%s\n", tidemark_message());
    _Exit(1);
}

static void count_answer(Player *player, const tidemark_reply *reply) {
    if (reply->type == TIDEMARK_INTEGER && reply->integer == player->answers++ / KEYS_PER_SESSION + 1) return;
    fprintf(stderr, "a wrong answer for %s\n", player->key);
    _Exit(1);
}

// With no queue, it waits for the answer.
static void increment(Player *player, const tidemark_queue *queue) {
    player->key[player->key_length - 1] = '0' + player->answers % KEYS_PER_SESSION;
    tidemark_bytes args[] = {{"INCRBY", 6}, {player->key, player->key_length}, {"1", 1}};
    const tidemark_reply *reply;
    if (queue) {
        check(tidemark_start_execute(*queue, player->session, args, 3, (uintptr_t)player));
    } else {
        check(tidemark_execute(player->session, args, 3, &reply));
        count_answer(player, reply);
    }
}

static int play(void *first) {
    Player *players = first;
    if (sessions_each == 1) {
        while (now_s() < end_s) increment(players, NULL);
        return 0;
    }
    tidemark_queue queue;
    check(tidemark_queue_new(&queue));
    for (int at = 0; at < sessions_each; at++) increment(&players[at], &queue);
    for (int playing = sessions_each; playing > 0;) {
        size_t ready;
        check(tidemark_poll(queue, 1000, &ready));
        for (int is_over = now_s() >= end_s; ready > 0; ready--) {
            tidemark_completion done;
            check(tidemark_next(queue, &done));
            check(done.status);
            count_answer((Player *)(uintptr_t)done.tag, done.reply);
            if (is_over) playing--;
            else increment((Player *)(uintptr_t)done.tag, &queue);
        }
    }
    return tidemark_queue_free(queue);
}

static void record(Histogram *histogram, double began_s, double ended_s) {
    double bucket = (ended_s - began_s) / histogram->bucket_s;
    if (ended_s >= warm_s) histogram->counts[bucket < BUCKETS ? (int)bucket : BUCKETS - 1]++;
}

static double p99_s(const Histogram *histograms, int threads) {
    long total = 0, below = 0;
    int bucket = 0;
    for (int at = 0; at < threads * BUCKETS; at++) total += histograms[at / BUCKETS].counts[at % BUCKETS];
    for (; below < total * 0.99; bucket++)
        for (int at = 0; at < threads; at++) below += histograms[at].counts[bucket];
    return bucket * histograms->bucket_s;
}

static int play_on_schedule(void *first) {
    Player *players = first, **idle = calloc(sessions_each, sizeof *idle);
    int thread = (players - everyone) / sessions_each, idlers = 0;
    replies[thread].bucket_s = 10e-6;
    commits[thread].bucket_s = 1e-3;
    for (; idlers < sessions_each; idlers++) idle[idlers] = &players[idlers];
    tidemark_queue queue;
    check(tidemark_queue_new(&queue));
    long answers = 0;
    for (double due_s = now_s(), now = due_s; now < end_s || idlers < sessions_each;) {
        for (int burst = 0; burst < MAX_BURST && idlers > 0 && due_s <= now && now < end_s; burst++, due_s += gap_s) {
            idle[--idlers]->due_s = due_s;
            increment(idle[idlers], &queue);
        }
        size_t ready;
        check(tidemark_poll(queue, 0, &ready));
        for (now = now_s(); ready > 0; ready--) {
            tidemark_completion done;
            check(tidemark_next(queue, &done));
            check(done.status);
            Player *player = (Player *)(uintptr_t)done.tag;
            record(player->awaits_commit ? &commits[thread] : &replies[thread], player->due_s, now);
            if (!player->awaits_commit) count_answer(player, done.reply);
            player->awaits_commit = !player->awaits_commit && ++answers % CALLS_PER_WAIT == 0;
            player->due_s = now;
            if (player->awaits_commit) check(tidemark_start_wait_committed(queue, player->session, done.tag));
            else idle[idlers++] = player;
        }
    }
    free(idle);
    return tidemark_queue_free(queue);
}

int main(int argc, char **argv) {
    int threads = argc > 2 ? atoi(argv[2]) : 1;
    sessions_each = argc > 3 ? atoi(argv[3]) : 2000;
    double rate = argc > 5 ? atof(argv[5]) : 0;
    if (threads < 1 || threads > MAX_THREADS || sessions_each < 1 || rate < 0) {
        fprintf(stderr, "usage: rate GATEWAY [THREADS] [SESSIONS_EACH] [SECONDS] [CALLS_PER_S]\n");
        return 2;
    }
    check(tidemark_connect(argc > 1 ? argv[1] : "127.0.0.1:6379", NULL, &client));
    Player *players = everyone = calloc(threads * sessions_each, sizeof *players);
    long run = now_s() * 1e6, answers = 0;
    for (int at = 0; at < threads * sessions_each; at++) {
        check(tidemark_session_new(client, &players[at].session));
        players[at].key_length = sprintf(players[at].key, "rate:%lx:%d:0", run, at);
    }

    thrd_t running[MAX_THREADS];
    double start_s = now_s();
    end_s = start_s + (argc > 4 ? atof(argv[4]) : 5);
    warm_s = (start_s + end_s) / 2;
    if (rate) gap_s = threads / rate;
    thrd_start_t routine = rate ? play_on_schedule : play;
    for (int at = 0; at < threads; at++)
        if (thrd_create(&running[at], routine, &players[at * sessions_each]) != thrd_success) return 1;
    for (int at = 0; at < threads; at++) thrd_join(running[at], NULL);
    for (int at = 0; at < threads * sessions_each; at++) answers += players[at].answers;
    printf("threads %d sessions %d ops_per_s %.0f\n", threads, threads * sessions_each, answers / (now_s() - start_s));
    if (rate) printf("p99 reply_us %.0f commit_ms %.0f\n", p99_s(replies, threads) * 1e6, p99_s(commits, threads) * 1e3);
    free(players);
}
