// What only the C# wrapper can get wrong: `Misuse.exe GATEWAY PASSWORD WORKER_PID`. The worker has the tag {b}.

using System;
using System.Globalization;
using System.IO;
using System.Runtime.InteropServices;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Tidemark;

static class Misuse
{
    static void Expect(object expected, object got)
    {
        if (!Equals(expected, got)) throw new Exception($"expected {expected}, and got {got}");
    }

    static void Gives(Status status, Action call)
    {
        try { call(); } catch (TidemarkException error) { Expect(status, error.Status); return; }
        Expect(status, Status.Ok);
    }

    const int Continue = 18, Stop = 19;
    [DllImport("libc")] static extern int kill(int pid, int signal);

    static bool IsBusy(Session session)
    {
        try { return session.Issued < 0; } catch (TidemarkException error) { return error.Status == Status.Busy; }
    }

    // Aborts a thread while it waits for a stopped worker to answer its command.
    static void AbortDuring(Session session, int worker, params object[] command)
    {
        kill(worker, Stop);
        while (!File.ReadAllText($"/proc/{worker}/stat").Contains(") T ")) Thread.Sleep(1);
        var thread = new Thread(() =>
        {
            // It is busy only while the other thread looks at it.
            while (true)
                try { session.Execute(command); return; } catch (TidemarkException error) when (error.Status == Status.Busy) { }
        });
        thread.Start();
        while (!IsBusy(session)) Thread.Sleep(1);
        Thread.Sleep(20);
        thread.Abort();
        kill(worker, Continue);
        thread.Join();
    }

    static void AnAbortedCommandIsInDoubtUntilItIsResolved(Session session, int worker)
    {
        AbortDuring(session, worker, "INCRBY", "aborted{b}", 7);
        Gives(Status.Unresolved, () => session.Execute("PING"));
        Gives(Status.Unresolved, session.WaitCommitted);
        Gives(Status.Unresolved, () => session.Token());
        Expect(7L, session.Resolve());
        Gives(Status.Nothing, () => session.Resolve());

        AbortDuring(session, worker, "DEBIT", "aborted{b}", 8);
        using (var queue = new CompletionQueue())
        {
            Gives(Status.Unresolved, () => queue.Execute(session, "PING"));
            Gives(Status.CommandError, () => queue.Resolve(session).GetAwaiter().GetResult());
        }
    }

    static void RunAdmitsOnlyItsAction(Session session, Session other)
    {
        var ended = session.Run(action =>
        {
            session.Execute("PING");
            Gives(Status.Busy, action.Acknowledge);
            Gives(Status.Busy, () => action.Run(inner => 0));
            using (var queue = new CompletionQueue())
            {
                var handler = queue.Execute(other, "PING").ContinueWith(
                    done => Gives(Status.Busy, () => session.Execute("PING")), TaskContinuationOptions.ExecuteSynchronously);
                while (queue.Pending > 0) queue.Poll(1000);
                handler.Wait();
            }
            action.Execute("PING");
            return action;
        });
        Gives(Status.Busy, () => ended.Execute("PING"));
    }

    static void RunNeverSaysThatACommandUnderWayWasNotSent(Session session)
    {
        using (var queue = new CompletionQueue())
        {
            Gives(Status.BadArgument, () => session.Run(async it => { await queue.Execute(it, "INCR", "left"); }));
            Gives(Status.BadArgument, () => session.Run(new Action<Session>(async it => await queue.Execute(it, "INCR", "left"))));
            Gives(Status.BadArgument, () => session.Run(it => queue.Execute(it, "INCR", "left")));
            Expect(0, queue.Pending);
            Gives(Status.InDoubtFinal, () => session.Run(it => { queue.Execute(it, "INCR", "left"); }));
            while (queue.Pending > 0) queue.Poll(1000);
        }
        Gives(Status.InDoubtFinal, () => session.Run(it => { it.Execute("INCR", "left"); it.Dispose(); }));
    }

    static void Main(string[] args)
    {
        Gives(Status.BadArgument, () => new Client(null));
        Gives(Status.CannotConnect, () => new Client(args[0]));
        var client = new Client(args[0], new Options { Password = args[1] });
        var session = client.Session();
        Gives(Status.BadArgument, () => session.Execute(null));
        Gives(Status.BadArgument, () => session.Execute("GET", null));
        Gives(Status.BadArgument, () => session.Execute("GET", new object()));

        CultureInfo.CurrentCulture = new CultureInfo("de-DE"); // It writes 0,1.
        session.Execute("ZADD", "csharp", 0.1, "a", double.NegativeInfinity, "b");
        Expect(0.1, session.Execute("ZSCORE", "csharp", "a"));
        Expect("0.1", Encoding.UTF8.GetString((byte[])session.Execute("ECHO", 0.1)));
        Expect("0.1", Encoding.UTF8.GetString((byte[])session.Execute("ECHO", 0.1f)));
        double negativeZero = BitConverter.Int64BitsToDouble(long.MinValue);
        Expect("-0", Encoding.UTF8.GetString((byte[])session.Execute("ECHO", negativeZero)));
        Expect("-0", Encoding.UTF8.GetString((byte[])session.Execute("ECHO", (float)negativeZero)));
        Expect("0", Encoding.UTF8.GetString((byte[])session.Execute("ECHO", 0.0)));
        var member = new string('m', 65); // Redis drops the sign in a set of short members.
        session.Execute("ZADD", "csharp-zero", negativeZero, member);
        Expect(long.MinValue, BitConverter.DoubleToInt64Bits((double)session.Execute("ZSCORE", "csharp-zero", member)));
        foreach (var score in new[] { 0.84551240822557006, -0.84551240822557006, 1e15, 1e-5, double.MaxValue, double.Epsilon })
        {
            session.Execute("ZADD", "csharp", score, "a");
            Expect(score, session.Execute("ZSCORE", "csharp", "a"));
        }

        AnAbortedCommandIsInDoubtUntilItIsResolved(session, int.Parse(args[2]));
        RunAdmitsOnlyItsAction(session, client.Session());
        RunNeverSaysThatACommandUnderWayWasNotSent(client.Session());

        var queue = new CompletionQueue();
        var echo = queue.Execute(session, "ECHO", "épée");
        Gives(Status.Busy, () => session.Execute("PING"));
        session.Dispose();
        client.Dispose();
        while (queue.Pending > 0) queue.Poll(1000);
        Expect("épée", Encoding.UTF8.GetString((byte[])echo.Result));
        Gives(Status.BadHandle, () => session.Execute("PING"));
        Gives(Status.BadHandle, () => client.Session());
        queue.Dispose();
        Gives(Status.BadHandle, () => queue.Poll());
    }
}
