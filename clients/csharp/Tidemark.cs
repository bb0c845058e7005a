// Tidemark for C#: objects for the C library's handles, and exceptions for its statuses.
// README.md, beside this file, explains it.

using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using System.Threading.Tasks;

namespace Tidemark
{
    /// <summary>`tidemark_status`, whose header says what each means.</summary>
    public enum Status
    {
        Ok, CommandError, Refused, Unavailable, Rollback, InDoubt, InDoubtFinal, Unresolved, BadToken,
        Ended, Nothing, Busy, BadHandle, BadArgument, CannotConnect, NeedsRepair, Again,
    }

    /// <summary>The base of this library's errors. Misuse and a failure to connect throw it as it is.</summary>
    public class TidemarkException : Exception
    {
        public Status Status { get; }
        internal TidemarkException(Status status, string message = null) : base(message ?? Native.Message()) { Status = status; }
    }

    public sealed class RefusedException : TidemarkException { internal RefusedException(Status s) : base(s) { } }
    public sealed class UnavailableException : TidemarkException { internal UnavailableException(Status s) : base(s) { } }
    public sealed class UnresolvedException : TidemarkException { internal UnresolvedException(Status s, string message = null) : base(s, message) { } }
    public sealed class BadTokenException : TidemarkException { internal BadTokenException(Status s) : base(s) { } }
    public sealed class SessionEndedException : TidemarkException { internal SessionEndedException(Status s) : base(s) { } }
    public sealed class NeedsRepairException : TidemarkException { internal NeedsRepairException(Status s) : base(s) { } }

    public sealed class CommandException : TidemarkException
    {
        internal CommandException(Status status, string message = null) : base(status, message) { }
        /// <summary>INSUFFICIENT, WRONGTYPE, ERR and so on.</summary>
        public string Code => Message.Split(' ')[0];
    }

    public sealed class InDoubtException : TidemarkException
    {
        internal InDoubtException(Status status, string message = null) : base(status, message) { }
        public bool IsFinal => Status == Status.InDoubtFinal;
    }

    public sealed class Operation
    {
        public long Number { get; internal set; }
        /// <summary>Its name and arguments, or null if it ran before the session was resumed.</summary>
        public byte[][] Command { get; internal set; }
    }

    public sealed class RollbackException : TidemarkException
    {
        public long Worldline { get; }
        public long Kept { get; }
        public IReadOnlyList<Operation> Lost { get; }

        internal RollbackException(ulong session) : base(Status.Rollback)
        {
            Native.Check(Native.tidemark_get_rollback(session, out var rollback));
            Worldline = rollback.Worldline;
            Kept = rollback.Kept;
            Lost = ((object[])Native.Copy(rollback.Lost)).Select((args, at) => new Operation
            {
                Number = Kept + 1 + at,
                Command = ((object[])args)?.Cast<byte[]>().ToArray(),
            }).ToList();
        }
    }

    /// <summary>`tidemark_options`. Null or zero is the default for each.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public sealed class Options
    {
        // This admits the client to a cluster that has a password (journal/18-links-over-tcp.md).
        // No gain was measured. It is off because it must match the cluster's. Set it if there is
        // one.
        [MarshalAs(UnmanagedType.LPUTF8Str)] public string Password;
        // This lets sessions pass between this client and gateways (journal/50-adoption-gaps.md).
        // No gain was measured. It is off because the secret gives a peer's powers. Set it only if
        // sessions must pass.
        [MarshalAs(UnmanagedType.LPUTF8Str)] public string PeerSecret;
        // TLS keeps links from being read or taken over (journal/18-links-over-tcp.md). That gain
        // has no figure, and an early build peaked at 6.9M operations a second with it, against
        // 9.8M (journal/39-the-first-measurements.md). It is off because it must match the cluster.
        // Set it if that has TLS.
        [MarshalAs(UnmanagedType.LPUTF8Str)] public string TlsCaFile;
        // A timeout bounds how long a call waits (journal/88-futures-that-do-their-own-io.md). No
        // gain was measured. It is off because a command that times out is in doubt, and must be
        // resolved. Set it if the caller cannot wait out an outage.
        public uint TimeoutMs;
        public uint ConnectTimeoutMs;
    }

    /// <summary>A connection to a whole cluster. Threads may share it, and its sessions may outlive it.</summary>
    public sealed class Client : IDisposable
    {
        readonly ulong handle;

        public Client(string gateway, Options options = null) => Native.Check(Native.tidemark_connect(gateway, options, out handle));
        ~Client() => Dispose();
        public void Dispose() => Native.tidemark_client_free(handle);

        public Session Session(uint database = 0) => Opened(Native.tidemark_session_in(handle, database, out var session), session);
        public Session Resume(string token) => Opened(Native.tidemark_resume(handle, token, out var session), session);

        Session Opened(Status status, ulong session)
        {
            Native.Check(status);
            GC.KeepAlive(this);
            return new Session(session);
        }
    }

    /// <summary>
    /// One player's commands, in order. Each member is the C function of the same name. An argument is a
    /// string, a byte[] or a number. A reply is null, a long, a double, a byte[], or an object[] of those.
    /// In an object[], a command that failed has a CommandException.
    /// </summary>
    public sealed class Session : IDisposable
    {
        // What a session shares with the objects that Run gives to its action. It is also their lock.
        sealed class Shared
        {
            public bool IsBusy, IsDisposed;
            // The outcome of a command whose thread was aborted before it had that. It awaits a Resolve.
            public Outcome Unseen;
            // During Run: the object that may make calls, Run's thread, and how many polls that was in.
            public Session Holder;
            public Thread Runner;
            public int RunnerDepth;
        }

        readonly ulong handle;
        readonly Shared shared;
        // The object that owns the handle.
        readonly Session owner;

        internal Session(ulong handle, Session owner = null)
        {
            this.handle = handle;
            this.owner = owner ?? this;
            shared = owner?.shared ?? new Shared();
            if (owner != null) GC.SuppressFinalize(this);
        }

        ~Session() { if (owner == this && shared != null) Dispose(); }

        /// <summary>A call that is under way goes on.</summary>
        public void Dispose()
        {
            lock (shared)
            {
                shared.IsDisposed = true;
                if (!shared.IsBusy) Native.tidemark_session_free(handle);
            }
        }

        public object Execute(params object[] command) => Deliver(it =>
        {
            CheckSeen();
            var reply = IntPtr.Zero;
            var status = Native.WithArgs(command, (args, count) => Native.tidemark_execute(it, args, count, out reply));
            return new Outcome(status, it, reply);
        });

        public object[] Chain(params object[][] commands) => (object[])Deliver(it =>
        {
            CheckSeen();
            var reply = IntPtr.Zero;
            var status = Native.WithCommands(commands, (chain, count) => Native.tidemark_chain(it, chain, count, out reply));
            return new Outcome(status, it, reply);
        });

        /// <summary>A chain that happens once. Its outcome is kept in the key for so many seconds, and answers any repeat.</summary>
        public object[] ChainOnce(object key, ulong seconds, params object[][] commands) => (object[])Deliver(it =>
        {
            CheckSeen();
            var reply = IntPtr.Zero;
            var status = Native.WithArgs(new[] { key }, (name, _) =>
                Native.WithCommands(commands, (chain, count) => Native.tidemark_chain_once(it, name[0], seconds, chain, count, out reply)));
            return new Outcome(status, it, reply);
        });

        public object[] Transaction(params object[][] commands) => (object[])Deliver(it =>
        {
            CheckSeen();
            var reply = IntPtr.Zero;
            var status = Native.WithCommands(commands, (all, count) => Native.tidemark_transaction(it, all, count, out reply));
            return new Outcome(status, it, reply);
        });

        /// <summary>
        /// Calls the action between `tidemark_begin_action` and `tidemark_end_action`, as often as that asks.
        /// Returns or throws what the action did, once that is committed.
        /// Its argument is good until it returns. Meanwhile this object refuses other threads, and code that a Poll resumes.
        /// An async action is refused, since it would return at its first await.
        /// </summary>
        public T Run<T>(Func<Session, T> action)
        {
            CheckBlocks(action);
            bool hasBegun = false;
            try
            {
                UseResolved(it => { BeginAction(); return hasBegun = true; });
                while (true)
                {
                    T result;
                    try { result = action(NextHolder()); }
                    catch (Exception error) when (!(error is ThreadAbortException)) { if (NextHolder().EndAction()) throw; continue; }
                    if (NextHolder().EndAction()) return result;
                }
            }
            finally
            {
                if (hasBegun) LeaveAction();
            }
        }

        public void Run(Action<Session> action)
        {
            CheckBlocks(action);
            Run(it => { action(it); return 0; });
        }

        static void CheckBlocks(Delegate action)
        {
            if (action == null) throw new TidemarkException(Status.BadArgument, "the action is null");
            if (action.Method.IsDefined(typeof(AsyncStateMachineAttribute), false) || action.Method.ReturnType.GetMethod("GetAwaiter", Type.EmptyTypes) != null)
                throw new TidemarkException(Status.BadArgument, "an action cannot be async or return a task; make blocking calls in it, or start a chain on the queue");
        }

        void BeginAction()
        {
            Native.Check(Native.tidemark_begin_action(handle));
            shared.Runner = Thread.CurrentThread;
            shared.RunnerDepth = CompletionQueue.Depth;
            NextHolder();
        }

        Session NextHolder()
        {
            lock (shared) return shared.Holder = new Session(handle, owner);
        }

        void LeaveAction()
        {
            Native.tidemark_abandon_action(handle);
            lock (shared) shared.Holder = null;
        }

        // An action may have captured the session that it runs on.
        bool MayCall => owner != this
            ? shared.Holder == this
            : shared.Holder == null || (shared.Runner == Thread.CurrentThread && shared.RunnerDepth == CompletionQueue.Depth);

        bool EndAction() => Native.Unaborted(() =>
        {
            // Its errors say that nothing was sent, which is not so of the action.
            try { Enter(); }
            catch (TidemarkException error)
            {
                var why = error.Status == Status.Busy ? "returned while a call of its own was under way" : "lost its session, which has been disposed of";
                throw new InDoubtException(Status.InDoubtFinal, $"the action {why}; its commands may have run, and nobody waits for their commit");
            }
            try
            {
                var status = Native.tidemark_end_action(handle);
                return status != Status.Again && Checked(status, true);
            }
            finally { Leave(); }
        });

        /// <summary>If no command is in doubt, it throws with the status Nothing.</summary>
        public object Resolve() => Deliver(it => shared.Unseen ?? new Outcome(Native.tidemark_resolve(it, out var reply), it, reply));
        public void WaitCommitted() => UseResolved(it => Checked(Native.tidemark_wait_committed(it), 0));
        public void Acknowledge() => Use(it => Checked(Native.tidemark_acknowledge(it), 0));
        // This is `Options.TimeoutMs` for one session, and is off unless that is set. See there for
        // when to set it (journal/88-futures-that-do-their-own-io.md).
        public void SetTimeout(uint timeoutMs) => Use(it => Checked(Native.tidemark_set_timeout(it, timeoutMs), 0));
        public string Token() => UseResolved(it => Marshal.PtrToStringAnsi(Checked(Native.tidemark_token(it, out var token), token)));
        public long Issued => Use(it => Checked(Native.tidemark_issued(it, out var number), number));
        public long Committed => Use(it => Checked(Native.tidemark_committed(it, out var number), number));

        T Checked<T>(Status status, T value)
        {
            Native.Check(status, handle);
            return value;
        }

        T Use<T>(Func<ulong, T> call) => Native.Unaborted(() =>
        {
            Enter();
            try { return call(handle); } finally { Leave(); }
        });

        T UseResolved<T>(Func<ulong, T> call) => Use(it => { CheckSeen(); return call(it); });

        // The C library ends the doubt when it returns, which is just when an abort is raised.
        object Deliver(Func<ulong, Outcome> call)
        {
            Outcome outcome = null;
            try
            {
                Use(it => shared.Unseen = (outcome = call(it)).MayHaveRun ? outcome : null);
                Interlocked.CompareExchange(ref shared.Unseen, null, outcome);
                return outcome.Error == null ? outcome.Reply : throw outcome.Error;
            }
            catch (ThreadAbortException)
            {
                if (outcome != null && outcome.MayHaveRun) shared.Unseen = outcome;
                throw;
            }
        }

        internal void CheckSeen()
        {
            if (shared.Unseen != null) throw new UnresolvedException(Status.Unresolved, "an earlier command was aborted and may have run; call Resolve for its outcome");
        }

        internal Outcome TakeUnseen() => Interlocked.Exchange(ref shared.Unseen, null);

        // A call lasts until its reply has been copied, which another call or Dispose would overwrite.
        internal ulong Enter()
        {
            lock (shared)
            {
                if (shared.IsDisposed) throw new TidemarkException(Status.BadHandle, "the session has been disposed of");
                if (shared.IsBusy && shared.Holder != null && MayCall) Native.tidemark_note_overlap(handle);
                if (shared.IsBusy || !MayCall) throw new TidemarkException(Status.Busy, "a session runs one call at a time");
                shared.IsBusy = true;
                return handle;
            }
        }

        internal void Leave()
        {
            lock (shared)
            {
                shared.IsBusy = false;
                if (shared.IsDisposed) Dispose();
            }
        }
    }

    /// <summary>A copy of what the C library said of a call.</summary>
    sealed class Outcome
    {
        public readonly Exception Error;
        public readonly object Reply;
        /// <summary>Whether it tells of a command that ran or may have, and the C library will not tell it again.</summary>
        public readonly bool MayHaveRun;

        public Outcome(Status status, ulong session, IntPtr reply)
        {
            Error = Native.ErrorOf(status, session);
            Reply = Native.Copy(reply);
            MayHaveRun = status == Status.Ok || status == Status.CommandError || status == Status.NeedsRepair || status == Status.InDoubtFinal;
        }
    }

    /// <summary>Keeps many sessions' calls in flight for one thread. Their tasks complete inside Poll.</summary>
    public sealed class CompletionQueue : IDisposable
    {
        sealed class Call : TaskCompletionSource<object>
        {
            public Session Session;

            public Task<object> Complete(Outcome outcome)
            {
                Session.Leave();
                Depth++;
                try { if (outcome.Error == null) SetResult(outcome.Reply); else SetException(outcome.Error); }
                finally { Depth--; }
                return Task;
            }
        }

        // How many completions this thread is running the continuations of.
        [ThreadStatic] internal static int Depth;

        readonly ulong handle;
        readonly Dictionary<ulong, Call> started = new Dictionary<ulong, Call>();
        ulong lastTag;

        public CompletionQueue() => Native.Check(Native.tidemark_queue_new(out handle));
        ~CompletionQueue() => Native.tidemark_queue_free(handle);

        /// <summary>Cancels the tasks. Their commands are left in doubt, unless they had no effect.</summary>
        public void Dispose()
        {
            Call[] calls;
            lock (started)
            {
                Native.tidemark_queue_free(handle);
                calls = started.Values.ToArray();
                started.Clear();
            }
            foreach (var call in calls) call.Session.Leave();
            foreach (var call in calls) call.SetCanceled();
        }

        public int Pending { get { lock (started) return started.Count; } }

        public Task<object> Execute(Session session, params object[] command) => Start(session, (it, tag) =>
            Native.WithArgs(command, (args, count) => Native.tidemark_start_execute(handle, it, args, count, tag)));
        public Task<object> Chain(Session session, params object[][] commands) => Start(session, (it, tag) =>
            Native.WithCommands(commands, (chain, count) => Native.tidemark_start_chain(handle, it, chain, count, tag)));
        public Task<object> ChainOnce(Session session, object key, ulong seconds, params object[][] commands) => Start(session, (it, tag) =>
            Native.WithArgs(new[] { key }, (name, _) =>
                Native.WithCommands(commands, (chain, count) => Native.tidemark_start_chain_once(handle, it, name[0], seconds, chain, count, tag))));
        public Task<object> Transaction(Session session, params object[][] commands) => Start(session, (it, tag) =>
            Native.WithCommands(commands, (all, count) => Native.tidemark_start_transaction(handle, it, all, count, tag)));
        public Task WaitCommitted(Session session) => Start(session, (it, tag) => Native.tidemark_start_wait_committed(handle, it, tag));
        public Task<object> Resolve(Session session) => Start(session, (it, tag) => Native.tidemark_start_resolve(handle, it, tag), isResolve: true);

        // A timeout lets the thread sleep until a call finishes. No gain was measured. It is off
        // because a game's frame must not block (journal/98-the-c-library.md). Give one in a loop
        // that has nothing else to do.
        /// <summary>Does the I/O, and completes the tasks of the calls that have finished. Returns how many had.</summary>
        public int Poll(uint timeoutMs = 0)
        {
            Native.Check(Native.tidemark_poll(handle, timeoutMs, out var ready));
            int taken = 0;
            while (taken < (int)ready && Native.Unaborted(CompleteNext)) taken++;
            return taken;
        }

        bool CompleteNext()
        {
            Call call;
            Native.Completion next;
            lock (started)
            {
                if (Native.tidemark_next(handle, out next) != Status.Ok) return false;
                call = started[next.Tag];
                started.Remove(next.Tag);
            }
            call.Complete(new Outcome(next.Status, next.Session, next.Reply));
            return true;
        }

        Task<object> Start(Session session, Func<ulong, ulong, Status> start, bool isResolve = false) => Native.Unaborted(() =>
        {
            if (session == null) throw new TidemarkException(Status.BadHandle, "the session is null");
            var it = session.Enter();
            if (isResolve && session.TakeUnseen() is Outcome unseen) return new Call { Session = session }.Complete(unseen);
            try
            {
                session.CheckSeen();
                lock (started)
                {
                    Native.Check(start(it, ++lastTag));
                    return (started[lastTag] = new Call { Session = session }).Task;
                }
            }
            catch
            {
                session.Leave();
                throw;
            }
        });
    }

    /// <summary>`tidemark.h`. On 64-bit Linux, a struct of one integer is passed as that integer is.</summary>
    static class Native
    {
#pragma warning disable 649 // The library fills these in.
        internal struct Bytes { public IntPtr Data; public UIntPtr Length; }
        internal struct Command { public IntPtr Args; public UIntPtr Count; }
        internal struct Reply { public Kind Type; public long Integer; public double Real; public IntPtr Bytes, Elements; public UIntPtr Length; }
        internal struct Rollback { public long Worldline, Kept; public IntPtr Lost; }
        internal struct Completion { public ulong Tag, Session; public Status Status; public IntPtr Reply; }
#pragma warning restore 649
        internal enum Kind { Nil, Integer, Double, Bytes, Array, Error }

        const string Library = "tidemark";
        const UnmanagedType Text = UnmanagedType.LPUTF8Str;
        [DllImport(Library)] static extern IntPtr tidemark_message();
        [DllImport(Library)] internal static extern Status tidemark_connect([MarshalAs(Text)] string gateway, Options options, out ulong client);
        [DllImport(Library)] internal static extern Status tidemark_client_free(ulong client);
        [DllImport(Library)] internal static extern Status tidemark_session_in(ulong client, uint database, out ulong session);
        [DllImport(Library)] internal static extern Status tidemark_resume(ulong client, [MarshalAs(Text)] string token, out ulong session);
        [DllImport(Library)] internal static extern Status tidemark_session_free(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_set_timeout(ulong session, uint timeoutMs);
        [DllImport(Library)] internal static extern Status tidemark_execute(ulong session, Bytes[] args, UIntPtr count, out IntPtr reply);
        [DllImport(Library)] internal static extern Status tidemark_chain(ulong session, Command[] commands, UIntPtr count, out IntPtr reply);
        [DllImport(Library)] internal static extern Status tidemark_chain_once(ulong session, Bytes key, ulong seconds, Command[] commands, UIntPtr count, out IntPtr reply);
        [DllImport(Library)] internal static extern Status tidemark_transaction(ulong session, Command[] commands, UIntPtr count, out IntPtr reply);
        [DllImport(Library)] internal static extern Status tidemark_begin_action(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_end_action(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_abandon_action(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_note_overlap(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_wait_committed(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_resolve(ulong session, out IntPtr reply);
        [DllImport(Library)] internal static extern Status tidemark_get_rollback(ulong session, out Rollback rollback);
        [DllImport(Library)] internal static extern Status tidemark_acknowledge(ulong session);
        [DllImport(Library)] internal static extern Status tidemark_token(ulong session, out IntPtr token);
        [DllImport(Library)] internal static extern Status tidemark_issued(ulong session, out long number);
        [DllImport(Library)] internal static extern Status tidemark_committed(ulong session, out long number);
        [DllImport(Library)] internal static extern Status tidemark_queue_new(out ulong queue);
        [DllImport(Library)] internal static extern Status tidemark_queue_free(ulong queue);
        [DllImport(Library)] internal static extern Status tidemark_start_execute(ulong queue, ulong session, Bytes[] args, UIntPtr count, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_start_chain(ulong queue, ulong session, Command[] commands, UIntPtr count, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_start_chain_once(ulong queue, ulong session, Bytes key, ulong seconds, Command[] commands, UIntPtr count, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_start_transaction(ulong queue, ulong session, Command[] commands, UIntPtr count, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_start_wait_committed(ulong queue, ulong session, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_start_resolve(ulong queue, ulong session, ulong tag);
        [DllImport(Library)] internal static extern Status tidemark_poll(ulong queue, uint timeoutMs, out UIntPtr ready);
        [DllImport(Library)] internal static extern Status tidemark_next(ulong queue, out Completion completion);

        static readonly Encoding StrictUtf8 = new UTF8Encoding(false, true);

        internal static string Message() => Marshal.PtrToStringUTF8(tidemark_message());

        // Thread.Abort waits for a finally block to end.
        internal static T Unaborted<T>(Func<T> work)
        {
            T result;
            try { } finally { result = work(); }
            return result;
        }

        internal static void Check(Status status, ulong session = 0)
        {
            if (status != Status.Ok) throw ErrorOf(status, session);
        }

        internal static Exception ErrorOf(Status status, ulong session)
        {
            switch (status)
            {
                case Status.Ok: return null;
                case Status.NeedsRepair: return new NeedsRepairException(status);
                case Status.CommandError: return new CommandException(status);
                case Status.Refused: return new RefusedException(status);
                case Status.Unavailable: return new UnavailableException(status);
                case Status.Rollback: return new RollbackException(session);
                case Status.InDoubt: case Status.InDoubtFinal: return new InDoubtException(status);
                case Status.Unresolved: return new UnresolvedException(status);
                case Status.BadToken: return new BadTokenException(status);
                case Status.Ended: return new SessionEndedException(status);
                default: return new TidemarkException(status);
            }
        }

        internal static Status WithArgs(object[] command, Func<Bytes[], UIntPtr, Status> call)
        {
            var values = Array.ConvertAll(command ?? new object[0], Encode);
            var pins = Array.ConvertAll(values, value => GCHandle.Alloc(value, GCHandleType.Pinned));
            try
            {
                var args = new Bytes[values.Length];
                for (int at = 0; at < args.Length; at++)
                    args[at] = new Bytes { Data = pins[at].AddrOfPinnedObject(), Length = (UIntPtr)values[at].Length };
                return call(args, (UIntPtr)args.Length);
            }
            finally
            {
                foreach (var pin in pins) pin.Free();
            }
        }

        internal static Status WithCommands(object[][] commands, Func<Command[], UIntPtr, Status> call)
        {
            if (commands == null || commands.Contains(null)) throw new TidemarkException(Status.BadArgument, "a command is null");
            return WithArgs(commands.SelectMany(command => command).ToArray(), (args, _) =>
            {
                var pin = GCHandle.Alloc(args, GCHandleType.Pinned);
                try
                {
                    var chain = new Command[commands.Length];
                    for (int at = 0, first = 0; at < chain.Length; first += commands[at++].Length)
                        chain[at] = new Command { Args = pin.AddrOfPinnedObject() + first * Marshal.SizeOf<Bytes>(), Count = (UIntPtr)commands[at].Length };
                    return call(chain, (UIntPtr)chain.Length);
                }
                finally { pin.Free(); }
            });
        }

        static byte[] Encode(object arg)
        {
            if (arg is byte[] bytes) return bytes;
            if (arg is string text) return StrictUtf8.GetBytes(text);
            if (IsNegativeZero(arg)) return StrictUtf8.GetBytes("-0");
            if (arg is double real) return StrictUtf8.GetBytes(Exactly(real, "G15", "G17", it => it == real));
            if (arg is float single) return StrictUtf8.GetBytes(Exactly(single, "G7", "G9", it => (float)it == single));
            if (!(arg is int || arg is long || arg is uint || arg is ulong || arg is short || arg is ushort || arg is decimal))
                throw new TidemarkException(Status.BadArgument, "an argument must be a string, a byte[] or a number");
            return StrictUtf8.GetBytes(((IFormattable)arg).ToString(null, CultureInfo.InvariantCulture));
        }

        // Mono and .NET Framework write it as 0.
        static bool IsNegativeZero(object arg) =>
            (arg is double || arg is float) && BitConverter.DoubleToInt64Bits(Convert.ToDouble(arg)) == long.MinValue;

        // On Mono and .NET Framework, neither the format "R" nor double.Parse is always exact. But dividing 15 digits
        // by a small power of ten is rounded correctly, so it shows whether a brief form, such as 0.1, names the number.
        static string Exactly(IFormattable number, string briefFormat, string fullFormat, Func<double, bool> isNumber)
        {
            var brief = number.ToString(briefFormat, CultureInfo.InvariantCulture);
            double scale = brief.SkipWhile(it => it != '.').Skip(1).Aggregate(1.0, (power, _) => power * 10);
            bool isPlain = long.TryParse(brief.Replace(".", ""), NumberStyles.AllowLeadingSign, CultureInfo.InvariantCulture, out var digits);
            return isPlain && isNumber(digits / scale) ? brief : number.ToString(fullFormat, CultureInfo.InvariantCulture);
        }

        internal static object Copy(IntPtr pointer)
        {
            if (pointer == IntPtr.Zero) return null;
            var reply = Marshal.PtrToStructure<Reply>(pointer);
            switch (reply.Type)
            {
                case Kind.Integer: return reply.Integer;
                case Kind.Double: return reply.Real;
                case Kind.Bytes:
                    var bytes = new byte[(int)reply.Length];
                    Marshal.Copy(reply.Bytes, bytes, 0, bytes.Length);
                    return bytes;
                case Kind.Error:
                    return new CommandException(Status.CommandError, Marshal.PtrToStringUTF8(reply.Bytes, (int)reply.Length));
                case Kind.Array:
                    var elements = new object[(int)reply.Length];
                    for (int at = 0; at < elements.Length; at++) elements[at] = Copy(reply.Elements + at * Marshal.SizeOf<Reply>());
                    return elements;
                default: return null;
            }
        }
    }
}
