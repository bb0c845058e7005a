// Tidemark for C++17: owners for the C library's handles, and exceptions for its statuses.
// README.md, beside this file, explains it.

#pragma once

#include <atomic>
#include <charconv>
#include <chrono>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <thread>
#include <type_traits>
#include <unordered_map>
#include <utility>
#include <vector>

#include "tidemark.h"

namespace tidemark {

/// A command's name, then its arguments.
using Command = std::vector<std::string>;

/// A copy of a `tidemark_reply`.
struct Reply {
    tidemark_type type = TIDEMARK_NIL;
    int64_t integer = 0;
    double real = 0;
    std::string bytes;
    std::vector<Reply> elements;

    Reply() = default;
    explicit Reply(const tidemark_reply &from) : type(from.type), integer(from.integer), real(from.real) {
        if (type == TIDEMARK_BYTES || type == TIDEMARK_ERROR) bytes.assign(from.bytes, from.length);
        if (type != TIDEMARK_ARRAY) return;
        for (size_t at = 0; at < from.length; at++) elements.emplace_back(from.elements[at]);
    }
};

/// The base of this library's errors. It is thrown as it is for misuse, and for a failure to connect.
struct Error : std::runtime_error {
    tidemark_status status;
    Error(tidemark_status status, const std::string &message) : runtime_error(message), status(status) {}
};

// `tidemark_status` says what each means.
struct RefusedError : Error { using Error::Error; };
struct UnavailableError : Error { using Error::Error; };
struct UnresolvedError : Error { using Error::Error; };
struct BadTokenError : Error { using Error::Error; };
struct SessionEndedError : Error { using Error::Error; };
struct NeedsRepairError : Error { using Error::Error; };

struct CommandError : Error {
    using Error::Error;
    /// `INSUFFICIENT`, `WRONGTYPE`, `ERR` and so on.
    std::string code() const {
        std::string text = what();
        return text.substr(0, text.find(' '));
    }
};

struct InDoubtError : Error {
    using Error::Error;
    bool is_final() const { return status == TIDEMARK_IN_DOUBT_FINAL; }
};

/// Its command is empty if it ran before the session was resumed.
struct Operation {
    uint64_t number;
    Command command;
};

struct RollbackError : Error {
    using Error::Error;
    uint64_t worldline = 0, kept = 0;
    std::vector<Operation> lost;
};

namespace detail {

inline void check(tidemark_status status, tidemark_session session = {}) {
    if (status == TIDEMARK_OK) return;
    std::string message = tidemark_message();
    switch (status) {
    case TIDEMARK_COMMAND_ERROR: throw CommandError(status, message);
    case TIDEMARK_REFUSED: throw RefusedError(status, message);
    case TIDEMARK_UNAVAILABLE: throw UnavailableError(status, message);
    case TIDEMARK_IN_DOUBT:
    case TIDEMARK_IN_DOUBT_FINAL: throw InDoubtError(status, message);
    case TIDEMARK_UNRESOLVED: throw UnresolvedError(status, message);
    case TIDEMARK_BAD_TOKEN: throw BadTokenError(status, message);
    case TIDEMARK_ENDED: throw SessionEndedError(status, message);
    case TIDEMARK_NEEDS_REPAIR: throw NeedsRepairError(status, message);
    case TIDEMARK_ROLLBACK: break;
    default: throw Error(status, message);
    }
    tidemark_rollback rollback;
    check(tidemark_get_rollback(session, &rollback));
    RollbackError error(status, message);
    error.worldline = rollback.worldline;
    error.kept = rollback.kept;
    for (const Reply &args : Reply(*rollback.lost).elements) {
        error.lost.push_back({rollback.kept + 1 + error.lost.size(), {}});
        for (const Reply &arg : args.elements) error.lost.back().command.push_back(arg.bytes);
    }
    throw error;
}

template <class T> std::string text(const T &arg) {
    if constexpr (std::is_arithmetic_v<T>) {
        static_assert(!std::is_same_v<T, char>, "give a string, not a character");
        char digits[48];
        return std::string(digits, std::to_chars(digits, digits + sizeof digits, arg).ptr);
    } else {
        if constexpr (std::is_pointer_v<T>) {
            if (!arg) throw Error(TIDEMARK_BAD_ARGUMENT, "an argument is null");
        }
        return std::string(arg);
    }
}

inline std::vector<tidemark_bytes> view(const Command &command) {
    std::vector<tidemark_bytes> args;
    args.reserve(command.size());
    for (const std::string &arg : command) args.push_back({arg.data(), arg.size()});
    return args;
}

struct CommandsView {
    std::vector<std::vector<tidemark_bytes>> args;
    std::vector<tidemark_command> commands;

    explicit CommandsView(const std::vector<Command> &chain) {
        for (const Command &command : chain) args.push_back(view(command));
        for (const auto &each : args) commands.push_back({each.data(), each.size()});
    }
};

inline uint32_t count(std::chrono::milliseconds time) {
    return time.count() < 0 ? 1 : time.count() > UINT32_MAX ? UINT32_MAX : uint32_t(time.count());
}

template <class Handle, tidemark_status (*release)(Handle)> struct Owned {
    Handle handle{};
    Owned() = default;
    Owned(Owned &&other) noexcept : handle(std::exchange(other.handle, {})) {}
    Owned &operator=(Owned other) noexcept { return std::swap(handle, other.handle), *this; }
    ~Owned() { if (handle.id) release(handle); }
};

/// Numbers each call of an action, in steps of 2.
using Holder = uint64_t;
constexpr Holder NOBODY = 0, IN_CALL = 1;

struct SessionState : Owned<tidemark_session, tidemark_session_free> {
    /// The action that alone may use the session, plus `IN_CALL` during a call.
    std::atomic<Holder> holder{NOBODY};
    std::atomic<Holder> last_holder{NOBODY};
    /// The thread that is in `run`, and how many queues' callbacks it was in when that began.
    std::atomic<std::thread::id> runner{std::thread::id()};
    int runner_depth = 0;
};

/// Counts the queues' callbacks that this thread is in.
struct InCallback {
    static inline thread_local int depth = 0;
    InCallback() { depth++; }
    ~InCallback() { depth--; }
};

/// Lasts from the start of a call until its reply has been copied, which another call would overwrite.
class Use {
  public:
    Use(std::shared_ptr<SessionState> state, Holder holder) : state_(std::move(state)) {
        if (!state_) throw Error(TIDEMARK_BAD_HANDLE, "the session has been moved from");
        // An action may have captured the session that it runs on.
        if (holder == NOBODY && state_->runner.load() == std::this_thread::get_id() && state_->runner_depth == InCallback::depth)
            holder = state_->last_holder;
        Holder found = holder;
        if (state_->holder.compare_exchange_strong(found, holder | IN_CALL)) return;
        if (holder != NOBODY && found == (holder | IN_CALL)) tidemark_note_overlap(state_->handle);
        throw Error(TIDEMARK_BUSY, "a session runs one call at a time");
    }
    Use(Use &&) = default;
    ~Use() { if (state_) state_->holder &= ~IN_CALL; }
    operator tidemark_session() const { return state_->handle; }

  private:
    std::shared_ptr<SessionState> state_;
};

/// Keeps a session for an action, and abandons that unless it has ended.
class Hold {
  public:
    Hold(std::shared_ptr<SessionState> state, Holder caller) : state_(std::move(state)) {
        Use use(state_, caller);
        check(tidemark_begin_action(use));
        state_->runner_depth = InCallback::depth;
        state_->runner = std::this_thread::get_id();
        pass_on();
    }
    Hold(const Hold &) = delete;
    ~Hold() {
        tidemark_abandon_action(state_->handle);
        state_->runner = std::thread::id();
        state_->holder &= IN_CALL;
    }

    /// Takes the session from its holder, and returns the next.
    Holder pass_on() {
        Holder next = state_->last_holder += 2;
        state_->holder += next - (state_->holder & ~IN_CALL);
        return next;
    }

    /// For the call that ends the action. `TIDEMARK_BUSY` would say that nothing was sent.
    Use take_back() try {
        return Use(state_, pass_on());
    } catch (const Error &) {
        throw InDoubtError(TIDEMARK_IN_DOUBT_FINAL, "the action returned while a call of its own was under way; its commands may have run, and nobody waits for their commit");
    }

  private:
    std::shared_ptr<SessionState> state_;
};

} // namespace detail

/// Each argument is a string of any bytes, or a number.
template <class... Args> Command command(const Args &...args) { return {detail::text(args)...}; }

/// One player's commands, in order. Each method is the C function of the same name.
class Session {
  public:
    Session(Session &&) = default;
    Session &operator=(Session &&) = default;

    template <class... Args> Reply execute(const Args &...args) { return execute(command(args...)); }

    Reply execute(const Command &command) {
        detail::Use use(state_, holder_);
        const tidemark_reply *reply;
        detail::check(tidemark_execute(use, detail::view(command).data(), command.size(), &reply), use);
        return Reply(*reply);
    }

    std::vector<Reply> chain(const std::vector<Command> &commands) {
        detail::Use use(state_, holder_);
        const tidemark_reply *reply;
        detail::check(tidemark_chain(use, detail::CommandsView(commands).commands.data(), commands.size(), &reply), use);
        return Reply(*reply).elements;
    }

    /// A chain that happens once. Its outcome is kept in `key` for so long, and answers any repeat.
    std::vector<Reply> chain_once(std::string_view key, std::chrono::seconds keep, const std::vector<Command> &commands) {
        detail::Use use(state_, holder_);
        const tidemark_reply *reply;
        detail::CommandsView view(commands);
        detail::check(tidemark_chain_once(use, {key.data(), key.size()}, uint64_t(keep.count()), view.commands.data(), commands.size(), &reply), use);
        return Reply(*reply).elements;
    }

    std::vector<Reply> transaction(const std::vector<Command> &commands) {
        detail::Use use(state_, holder_);
        const tidemark_reply *reply;
        detail::check(tidemark_transaction(use, detail::CommandsView(commands).commands.data(), commands.size(), &reply), use);
        return Reply(*reply).elements;
    }

    /// Calls `action(session)` between `tidemark_begin_action` and `tidemark_end_action`, as often as that
    /// asks. Returns or throws what the action did, once that is committed. Its argument is good until it
    /// returns. Meanwhile this object refuses other threads, and queues' callbacks.
    template <class Action> auto run(Action action) {
        detail::Hold hold(state_, holder_);
        for (auto state = state_;;) {
            Session held(state, hold.pass_on());
            std::packaged_task<decltype(action(held))(Session &)> attempt(std::ref(action));
            attempt(held);
            detail::Use use = hold.take_back();
            tidemark_status status = tidemark_end_action(use);
            if (status == TIDEMARK_AGAIN) continue;
            detail::check(status, use);
            return attempt.get_future().get();
        }
    }

    /// Is empty if no command is in doubt.
    std::optional<Reply> resolve() {
        detail::Use use(state_, holder_);
        const tidemark_reply *reply;
        tidemark_status status = tidemark_resolve(use, &reply);
        if (status == TIDEMARK_NOTHING) return {};
        detail::check(status, use);
        return Reply(*reply);
    }

    void wait_committed() { call(tidemark_wait_committed); }
    void acknowledge() { call(tidemark_acknowledge); }
    // A timeout bounds how long a call waits (journal/88-futures-that-do-their-own-io.md). No gain
    // was measured. It is off because a command that times out is in doubt, and must be resolved.
    // Set it if the caller cannot wait out an outage.
    void set_timeout(std::chrono::milliseconds timeout) { call(tidemark_set_timeout, detail::count(timeout)); }
    std::string token() { return get(tidemark_token); }
    uint64_t issued() { return get(tidemark_issued); }
    uint64_t committed() { return get(tidemark_committed); }

  private:
    friend class Client;
    friend class Queue;
    Session() = default;
    Session(std::shared_ptr<detail::SessionState> state, detail::Holder holder) : state_(std::move(state)), holder_(holder) {}

    template <class Function, class... Args> void call(Function function, Args... args) {
        detail::Use use(state_, holder_);
        detail::check(function(use, args...), use);
    }

    template <class T> T get(tidemark_status (*function)(tidemark_session, T *)) {
        T value;
        call(function, &value);
        return value;
    }

    std::shared_ptr<detail::SessionState> state_ = std::make_shared<detail::SessionState>();
    detail::Holder holder_ = detail::NOBODY;
};

/// A connection to a whole cluster. Threads may share it, and its sessions may outlive it.
class Client {
  public:
    // The password, the peer secret, TLS and the timeout are off unless `options` sets them.
    // `tidemark_options` in crates/c/src/lib.rs says what each gains, why it is off, when to set it
    // and which journal entry covers it.
    explicit Client(const std::string &gateway, const tidemark_options &options = {}) {
        detail::check(tidemark_connect(gateway.c_str(), &options, &owned_.handle));
    }

    Session session(uint32_t database = 0) const {
        Session session;
        detail::check(tidemark_session_in(owned_.handle, database, &session.state_->handle));
        return session;
    }

    Session resume(const std::string &token) const {
        Session session;
        detail::check(tidemark_resume(owned_.handle, token.c_str(), &session.state_->handle));
        return session;
    }

  private:
    detail::Owned<tidemark_client, tidemark_client_free> owned_;
};

/// What a started call would have returned or thrown.
struct Completion {
    tidemark_status status;
    Reply reply;
    std::exception_ptr error;

    const Reply &get() const {
        if (error) std::rethrow_exception(error);
        return reply;
    }
};

/// Keeps many sessions' calls in flight for one thread. Callbacks run inside `poll`.
class Queue {
  public:
    using Callback = std::function<void(const Completion &)>;

    Queue() { detail::check(tidemark_queue_new(&owned_.handle)); }

    void execute(Session &session, const Command &command, Callback done) {
        start(session, std::move(done), tidemark_start_execute, detail::view(command).data(), command.size());
    }
    void chain(Session &session, const std::vector<Command> &commands, Callback done) {
        start(session, std::move(done), tidemark_start_chain, detail::CommandsView(commands).commands.data(), commands.size());
    }
    void chain_once(Session &session, std::string_view key, std::chrono::seconds keep, const std::vector<Command> &commands, Callback done) {
        start(session, std::move(done), tidemark_start_chain_once, tidemark_bytes{key.data(), key.size()}, uint64_t(keep.count()),
              detail::CommandsView(commands).commands.data(), commands.size());
    }
    void transaction(Session &session, const std::vector<Command> &commands, Callback done) {
        start(session, std::move(done), tidemark_start_transaction, detail::CommandsView(commands).commands.data(), commands.size());
    }
    void wait_committed(Session &session, Callback done) {
        start(session, std::move(done), tidemark_start_wait_committed);
    }
    void resolve(Session &session, Callback done) { start(session, std::move(done), tidemark_start_resolve); }

    size_t pending() const { return started_.size(); }

    // A timeout lets the thread sleep until a call finishes. No gain was measured. It is off
    // because a game's frame must not block (journal/98-the-c-library.md). Give one in a loop that
    // has nothing else to do.
    /// Does the I/O, and runs the callbacks of the calls that have finished. Returns how many had.
    size_t poll(std::chrono::milliseconds timeout = {}) {
        size_t ready, taken = 0;
        detail::check(tidemark_poll(owned_.handle, detail::count(timeout), &ready));
        for (tidemark_completion next; taken < ready && tidemark_next(owned_.handle, &next) == TIDEMARK_OK; taken++) {
            Completion completion{next.status, next.reply ? Reply(*next.reply) : Reply(), nullptr};
            try {
                detail::check(next.status, next.session);
            } catch (const Error &) {
                completion.error = std::current_exception();
            }
            // The session is free again by the time that its callback runs.
            Callback done = std::move(started_.extract(next.tag).mapped().second);
            detail::InCallback in_callback;
            done(completion);
        }
        return taken;
    }

  private:
    template <class Function, class... Args>
    void start(Session &session, Callback done, Function function, Args... args) {
        if (!done) throw Error(TIDEMARK_BAD_ARGUMENT, "the callback is empty");
        detail::Use use(session.state_, session.holder_);
        detail::check(function(owned_.handle, use, args..., ++last_tag_));
        started_.try_emplace(last_tag_, std::move(use), std::move(done));
    }

    std::unordered_map<uint64_t, std::pair<detail::Use, Callback>> started_;
    uint64_t last_tag_ = 0;
    detail::Owned<tidemark_queue, tidemark_queue_free> owned_;
};

} // namespace tidemark
