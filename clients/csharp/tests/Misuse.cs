// What only the C# wrapper can get wrong: `Misuse.exe GATEWAY PASSWORD`.

using System;
using System.Globalization;
using System.Text;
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
