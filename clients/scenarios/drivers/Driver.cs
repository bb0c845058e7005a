// The driver of the C# library.

using System;
using System.Collections;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Tidemark;

// A Run whose action only waits, so that the runner can send its commands.
class Steered
{
    public volatile Session Action;
    public readonly Thread Thread;
    Exception error;

    public Steered(Session session)
    {
        Thread = new Thread(() =>
        {
            try { session.Run(held => { for (Action = held; Action != null;) Thread.Sleep(1); }); }
            catch (TidemarkException it) { error = it; }
        });
        Thread.Start();
    }

    public bool HasEnded()
    {
        while (Action == null)
            if (Thread.Join(1)) return error == null ? true : throw error;
        return false;
    }
}

static class Driver
{
    static Steered steered;
    static Client client;
    static readonly Dictionary<string, Session> sessions = new Dictionary<string, Session>();

    static string Json(object value)
    {
        if (value is string text) return $"\"{text}\"";
        if (value is CommandException failed) return "{\"failed\": " + Json(failed.Code) + "}";
        if (value is byte[] bytes) return Json(string.Concat(bytes.Select(it => it.ToString("x2"))));
        if (value is IEnumerable items) return $"[{string.Join(",", items.Cast<object>().Select(Json))}]";
        return value == null ? "null" : Convert.ToString(value, CultureInfo.InvariantCulture).ToLowerInvariant();
    }

    static string Describe(Exception error)
    {
        if (error is CommandException command) return $"\"command\", \"code\": {Json(command.Code)}";
        if (error is InDoubtException doubt) return $"\"in doubt\", \"is_final\": {Json(doubt.IsFinal)}";
        if (error is RollbackException it)
            return $"\"rollback\", \"kept\": {it.Kept}, \"lost\": {Json(it.Lost.Select(lost => new object[] { lost.Number, lost.Command }))}";
        return Json(
            error is RefusedException ? "refused" :
            error is UnavailableException ? "unavailable" :
            error is UnresolvedException ? "unresolved" :
            error is BadTokenException ? "bad token" :
            error is SessionEndedException ? "ended" :
            error is NeedsRepairException ? "needs repair" :
            error is TaskCanceledException ? "abandoned" :
            (error as TidemarkException)?.Status == Status.Busy ? "busy" :
            (error as TidemarkException)?.Status == Status.Nothing ? "nothing" : error.GetType().Name);
    }

    static T WithBuffers<T>(IEnumerable<string> words, Func<object[], T> call)
    {
        var buffers = words.Select(word =>
            Enumerable.Range(0, word.Length / 2).Select(at => Convert.ToByte(word.Substring(2 * at + 1, 2), 16)).ToArray()).ToArray();
        try { return call(buffers); }
        finally { foreach (var buffer in buffers) Array.Clear(buffer, 0, buffer.Length); }
    }

    static object Abandon(Session session, string[] words)
    {
        Task<object> reply;
        using (var queue = new CompletionQueue())
        {
            var clock = Stopwatch.StartNew();
            reply = WithBuffers(words.Skip(3), args => queue.Execute(session, args));
            while (!reply.IsCompleted && clock.Elapsed.TotalMilliseconds * 1000 < int.Parse(words[2])) queue.Poll();
        }
        return reply.GetAwaiter().GetResult();
    }

    static async Task<List<object>> Play(CompletionQueue queue, int player, int count)
    {
        var replies = new List<object>();
        using (var session = client.Session())
        {
            while (replies.Count < count)
            {
                replies.Add(await queue.Execute(session, "INCR", $"n:{player}"));
                if (replies.Count % 100 == 0) await queue.WaitCommitted(session);
            }
        }
        return replies;
    }

    static object Crowd(int size, int count)
    {
        using (var queue = new CompletionQueue())
        {
            var all = Task.WhenAll(Enumerable.Range(0, size).Select(player => Play(queue, player, count)));
            while (!all.IsCompleted) queue.Poll(1000);
            return all.GetAwaiter().GetResult();
        }
    }

    static object Obey(string[] words)
    {
        sessions.TryGetValue(words[1], out var session);
        switch (words[0])
        {
            case "connect":
                client = new Client(words[3].Replace("redis://", ""), new Options { TimeoutMs = uint.Parse(words[1]) });
                return null;
            case "open":
                sessions[words[1]] = words.Length > 2 ? client.Resume(words[2]) : client.Session();
                return null;
            case "execute": return WithBuffers(words.Skip(2), session.Execute);
            case "abandon": return Abandon(session, words);
            case "resolve": return session.Resolve();
            case "wait":
                while (true)
                    try { session.WaitCommitted(); return true; } catch (UnavailableException) { }
            case "once":
                return session.ChainOnce(words[2], ulong.Parse(words[3]), new object[] { "DEBIT", words[4], words[6] }, new object[] { "INCRBY", words[5], words[6] });
            case "transact": return session.Transaction(new object[] { "INCR", words[2] }, new object[] { "INCR", words[3] })[1];
            case "act":
                return session.Run(action =>
                {
                    var left = action.Execute("DEBIT", words[2], words[4]);
                    action.Execute("INCRBY", words[3], words[4]);
                    return left;
                });
            case "begin": return (steered = new Steered(session)).HasEnded();
            case "step": return WithBuffers(words.Skip(2), steered.Action.Execute);
            case "end": steered.Action = null; return steered.HasEnded();
            case "cancel": steered.Thread.Abort(); steered.Thread.Join(); return null;
            case "acknowledge": session.Acknowledge(); return null;
            case "token": return session.Token();
            case "issued": return session.Issued;
            case "trade": return Example.Trade(session, words[2], words[3], uint.Parse(words[4]));
            default: return Crowd(int.Parse(words[1]), int.Parse(words[2]));
        }
    }

    static void Main()
    {
        for (string line; (line = Console.ReadLine()) != null;)
        {
            try { Console.WriteLine("= {\"ok\": " + Json(Obey(line.Split(' '))) + "}"); }
            catch (Exception error) { Console.WriteLine("= {\"error\": " + Describe(error) + "}"); }
        }
    }
}
