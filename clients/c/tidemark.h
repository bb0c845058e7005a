/* Tidemark's C library. README.md, beside this file, explains it.
 * Generated from crates/c: UPDATE_DOCS=1 cargo test -p tidemark-c */

#ifndef TIDEMARK_H
#define TIDEMARK_H

#include <stddef.h>
#include <stdint.h>

// What became of a call. `tidemark_message` says more about any but `TIDEMARK_OK`.
typedef enum tidemark_status {
    TIDEMARK_OK = 0,
    // The command ran and failed, and took a number. The message begins with a code, such as
    // `INSUFFICIENT` or `WRONGTYPE`.
    TIDEMARK_COMMAND_ERROR = 1,
    // It did not run: an unknown command, keys in different slots, or no memory on the shard.
    TIDEMARK_REFUSED = 2,
    // It had no effect, because the cluster could not serve it in time.
    TIDEMARK_UNAVAILABLE = 3,
    // It had no effect, and earlier commands are lost. See `tidemark_get_rollback`, and then
    // call `tidemark_acknowledge`.
    TIDEMARK_ROLLBACK = 4,
    // It was not answered in time, and may still run. Call `tidemark_resolve`.
    TIDEMARK_IN_DOUBT = 5,
    // Whether it ran can never be known. Start a new session.
    TIDEMARK_IN_DOUBT_FINAL = 6,
    // It was not sent, because an earlier command is in doubt. Resolve that one.
    TIDEMARK_UNRESOLVED = 7,
    // It did not run: the token is not valid, or the session has expired.
    TIDEMARK_BAD_TOKEN = 8,
    // It was not sent: the session was handed over or left in a final doubt. Or connect again: the
    // handle is from before a `fork`, or another cluster has taken the place of its own.
    TIDEMARK_ENDED = 9,
    // No command is in doubt, or no completion is ready.
    TIDEMARK_NOTHING = 10,
    // It was not sent, because another call on the session or queue is under way.
    TIDEMARK_BUSY = 11,
    // A handle is zero, has been freed, is of another kind, or was never one.
    TIDEMARK_BAD_HANDLE = 12,
    // A pointer is null, a length is impossible, or text is not UTF-8.
    TIDEMARK_BAD_ARGUMENT = 13,
    TIDEMARK_CANNOT_CONNECT = 14,
    // A chain's conditions held, and then a command failed on the data. The others ran, and
    // nothing was paid back. Do not send it again. The cluster has logged it.
    TIDEMARK_NEEDS_REPAIR = 15,
    // From `tidemark_end_action`: run the action again.
    TIDEMARK_AGAIN = 16,
} tidemark_status;

typedef enum tidemark_type {
    TIDEMARK_NIL = 0,
    TIDEMARK_INTEGER = 1,
    // A sorted set's score.
    TIDEMARK_DOUBLE = 2,
    // A value, or a status such as `OK`.
    TIDEMARK_BYTES = 3,
    // Pairs, such as a hash's fields and values, are laid end to end.
    TIDEMARK_ARRAY = 4,
    // An error inside an array, as of a transaction's command that failed. `bytes` has its text.
    TIDEMARK_ERROR = 5,
} tidemark_type;

// Zero or null is the default for each.
typedef struct tidemark_options {
    const char *password;
    // With it the client is trusted as a gateway is, and shares the gateways' tokens.
    const char *peer_secret;
    // The PEM file of the cluster's authority. It turns TLS on.
    const char *tls_ca_file;
    // How long a command or a wait may take. The default is to wait for as long as it takes.
    uint32_t timeout_ms;
    // The default is 10 seconds.
    uint32_t connect_timeout_ms;
} tidemark_options;

// A connection to a whole cluster, which mends itself. Threads may share it.
typedef struct tidemark_client {
    uint64_t id;
} tidemark_client;

// One player's commands, in order. It runs one call at a time, from any thread.
typedef struct tidemark_session {
    uint64_t id;
} tidemark_session;

// Any bytes. `data` may be null if `length` is 0.
typedef struct tidemark_bytes {
    const char *data;
    size_t length;
} tidemark_bytes;

// A reply belongs to its session. It is good until that is freed or given another command, wait
// or resolve. A blocking call's reply also stays good until the same thread next makes a blocking
// call or asks for a token or a rollback, whoever frees the session. Members that its type does not use are zero.
typedef struct tidemark_reply {
    enum tidemark_type type;
    int64_t integer;
    double real;
    // They do not end with a zero byte.
    const char *bytes;
    const struct tidemark_reply *elements;
    // How many bytes or elements there are.
    size_t length;
} tidemark_reply;

// A command's name, then its arguments.
typedef struct tidemark_command {
    const struct tidemark_bytes *args;
    size_t count;
} tidemark_command;

// Operations 1 to `kept` are committed, and those after them are undone.
typedef struct tidemark_rollback {
    uint64_t worldline;
    uint64_t kept;
    // An array of the lost commands, from number `kept + 1`. Each is an array of its name and
    // arguments, or nil if it ran before the session was resumed. It is good until the session is
    // freed, or is asked for its rollback again.
    const struct tidemark_reply *lost;
} tidemark_rollback;

// Keeps many sessions' calls in flight for one thread.
typedef struct tidemark_queue {
    uint64_t id;
} tidemark_queue;

// What a started call would have returned, had it blocked.
typedef struct tidemark_completion {
    uint64_t tag;
    struct tidemark_session session;
    enum tidemark_status status;
    // Null for a wait, and unless the status is `TIDEMARK_OK`. If the session has been freed, it
    // is good until the queue's next completion is taken.
    const struct tidemark_reply *reply;
} tidemark_completion;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Connects to the cluster that has a gateway at `host:port`. `options` may be null.
enum tidemark_status tidemark_connect(const char *gateway,
                                      const struct tidemark_options *options,
                                      struct tidemark_client *client);

// Its sessions go on working. The connections close when the last of them is freed.
enum tidemark_status tidemark_client_free(struct tidemark_client client);

// Starts a session. That sends nothing, and costs the cluster nothing.
enum tidemark_status tidemark_session_new(struct tidemark_client client,
                                          struct tidemark_session *session);

// Starts a session in a numbered database, from 0 to 15. It stays there, also once it is resumed.
enum tidemark_status tidemark_session_in(struct tidemark_client client,
                                         uint32_t database,
                                         struct tidemark_session *session);

// Takes over a session by the token that its last holder gave. It does not wait. If only the
// cluster can tell that the token is bad, the session's commands and waits get
// `TIDEMARK_BAD_TOKEN` instead, and none of them runs.
enum tidemark_status tidemark_resume(struct tidemark_client client,
                                     const char *token,
                                     struct tidemark_session *session);

// A call that is under way goes on, and its completion still comes.
enum tidemark_status tidemark_session_free(struct tidemark_session session);

// How long each of its commands and waits may take from now on. Zero is no limit.
enum tidemark_status tidemark_set_timeout(struct tidemark_session session, uint32_t timeout_ms);

// Runs a command exactly once: its name, then its arguments. The reply is not yet committed.
// `reply` may be null if it is not wanted. Unless the status is `TIDEMARK_OK`, it is set to null.
enum tidemark_status tidemark_execute(struct tidemark_session session,
                                      const struct tidemark_bytes *args,
                                      size_t count,
                                      const struct tidemark_reply **reply);

// Runs up to 64 writes on any shards, whole or not at all, and returns once that is committed. The
// reply has each command's. Any `DEBIT`s and `HDEBIT`s must come first. If one of them fails, those
// before it are paid back, and the status is `TIDEMARK_COMMAND_ERROR`.
enum tidemark_status tidemark_chain(struct tidemark_session session,
                                    const struct tidemark_command *commands,
                                    size_t count,
                                    const struct tidemark_reply **reply);

// Like `tidemark_chain`, but it happens once, whichever sessions send it. Its outcome is kept in `key` for
// so many seconds. Until then the same commands get that outcome and change nothing, and others get the
// command error `CONFLICT`.
enum tidemark_status tidemark_chain_once(struct tidemark_session session,
                                         struct tidemark_bytes key,
                                         uint64_t seconds,
                                         const struct tidemark_command *commands,
                                         size_t count,
                                         const struct tidemark_reply **reply);

// Runs commands whose keys share a slot as one operation, like `MULTI` and `EXEC`. The reply has each
// command's. A command's own error is among them as a `TIDEMARK_ERROR`, and does not stop the others.
enum tidemark_status tidemark_transaction(struct tidemark_session session,
                                          const struct tidemark_command *commands,
                                          size_t count,
                                          const struct tidemark_reply **reply);

// Begins an action: commands that are seen through to their commit, whatever a rollback takes.
// Until it ends, commands and chains wait out outages, whatever the timeout. Every command that the
// session is given meanwhile is the action's, so keep other code from it. `tidemark_acknowledge` and
// `tidemark_token` get `TIDEMARK_BUSY`.
enum tidemark_status tidemark_begin_action(struct tidemark_session session);

// Waits until the action is committed, and ends it. `TIDEMARK_AGAIN` means that a rollback took some
// of it, and has been acknowledged: send its commands again from the first, and then call this again.
// Those that were kept give their earlier replies, and do not run twice. So the action must send the
// same commands whenever it gets the same replies. A rollback that took earlier work too is
// `TIDEMARK_ROLLBACK`. Nobody finishes an action whose process dies, so make a trade a chain.
enum tidemark_status tidemark_end_action(struct tidemark_session session);

// Gives up the action, if there is one, even during a call. It does not wait, and undoes nothing.
// If a rollback took commands that the action has not done again, the session's next calls get
// `TIDEMARK_ROLLBACK` for those.
enum tidemark_status tidemark_abandon_action(struct tidemark_session session);

// For a wrapper that has itself refused one of an action's calls, since another was under way.
// Such an action is not replayed, and ends with `TIDEMARK_ROLLBACK` instead. A call that gets
// `TIDEMARK_BUSY` from this library has the same effect. It may be called during a call.
enum tidemark_status tidemark_note_overlap(struct tidemark_session session);

// Waits until every command so far is committed, and so will survive any failure.
enum tidemark_status tidemark_wait_committed(struct tidemark_session session);

// Finishes the command that is in doubt, as `tidemark_execute` would have. It has no timeout.
enum tidemark_status tidemark_resolve(struct tidemark_session session,
                                      const struct tidemark_reply **reply);

// Describes the loss that `TIDEMARK_ROLLBACK` told of, or returns `TIDEMARK_NOTHING`.
enum tidemark_status tidemark_get_rollback(struct tidemark_session session,
                                           struct tidemark_rollback *rollback);

// Accepts that loss, if there is one. Numbering goes on from what was kept. It does not wait.
enum tidemark_status tidemark_acknowledge(struct tidemark_session session);

// Ends the session here, and gives what `tidemark_resume` needs to go on with it elsewhere.
// The string is good until the session is freed. It does not wait.
// `UNAVAILABLE` means that the cluster has been silent for over its session TTL. The session stays.
enum tidemark_status tidemark_token(struct tidemark_session session, const char **token);

// The number of the last command that was answered. The first is 1.
enum tidemark_status tidemark_issued(struct tidemark_session session, uint64_t *number);

// How many commands were known to be committed at the session's last call. More may be.
enum tidemark_status tidemark_committed(struct tidemark_session session, uint64_t *number);

// A queue serves sessions of any client.
enum tidemark_status tidemark_queue_new(struct tidemark_queue *queue);

// A command whose completion has not been taken is left in doubt, unless it had no effect.
enum tidemark_status tidemark_queue_free(struct tidemark_queue queue);

// Starts `tidemark_execute`, and copies the arguments. If this returns `TIDEMARK_OK`, exactly one
// completion will carry `tag`, and the session is busy until that has been taken.
enum tidemark_status tidemark_start_execute(struct tidemark_queue queue,
                                            struct tidemark_session session,
                                            const struct tidemark_bytes *args,
                                            size_t count,
                                            uint64_t tag);

// Starts `tidemark_chain`, in the same way.
enum tidemark_status tidemark_start_chain(struct tidemark_queue queue,
                                          struct tidemark_session session,
                                          const struct tidemark_command *commands,
                                          size_t count,
                                          uint64_t tag);

// Starts `tidemark_chain_once`, in the same way.
enum tidemark_status tidemark_start_chain_once(struct tidemark_queue queue,
                                               struct tidemark_session session,
                                               struct tidemark_bytes key,
                                               uint64_t seconds,
                                               const struct tidemark_command *commands,
                                               size_t count,
                                               uint64_t tag);

// Starts `tidemark_transaction`, in the same way.
enum tidemark_status tidemark_start_transaction(struct tidemark_queue queue,
                                                struct tidemark_session session,
                                                const struct tidemark_command *commands,
                                                size_t count,
                                                uint64_t tag);

// Starts `tidemark_wait_committed`, in the same way.
enum tidemark_status tidemark_start_wait_committed(struct tidemark_queue queue,
                                                   struct tidemark_session session,
                                                   uint64_t tag);

// Starts `tidemark_end_action`, in the same way. If its completion is never taken, the action is
// abandoned.
enum tidemark_status tidemark_start_end_action(struct tidemark_queue queue,
                                               struct tidemark_session session,
                                               uint64_t tag);

// Starts `tidemark_resolve`, in the same way.
enum tidemark_status tidemark_start_resolve(struct tidemark_queue queue,
                                            struct tidemark_session session,
                                            uint64_t tag);

// Sends what has been started and reads what has come. If no call has finished and some are under
// way, it waits up to `timeout_ms` for one. `ready`, which may be null, is how many can be taken.
enum tidemark_status tidemark_poll(struct tidemark_queue queue, uint32_t timeout_ms, size_t *ready);

// Takes a finished call, or returns `TIDEMARK_NOTHING`. It does no I/O. If the completion's status
// is an error, `tidemark_message` describes that.
enum tidemark_status tidemark_next(struct tidemark_queue queue,
                                   struct tidemark_completion *completion);

// Describes this thread's latest status other than `TIDEMARK_OK`, until the next such one.
const char *tidemark_message(void);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* TIDEMARK_H */
