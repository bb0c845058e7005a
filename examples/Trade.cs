// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     mcs -out:trade.exe examples/Trade.cs clients/csharp/Tidemark.cs && mono trade.exe 127.0.0.1:6379
//
// A trade is one chain, so it happens whole or not at all. The cluster sees to that, even if this
// process dies half-way.

using System;
using Tidemark;

public static class Example
{
    // Returns true once the trade is committed, or false if the payer cannot afford it.
    public static bool Trade(Session session, string payer, string payee, uint amount)
    {
        object[] debit = { "DEBIT", "gold:{" + payer + "}", amount };
        // The debit of 0 refuses the trade if the payee's key is not a purse.
        object[] check = { "DEBIT", "gold:{" + payee + "}", 0 };
        object[] credit = { "INCRBY", "gold:{" + payee + "}", amount };
        try
        {
            try { session.Chain(debit, check, credit); }
            // Even if the session has a timeout, this waits as long as it takes to learn the outcome.
            catch (InDoubtException doubt) when (!doubt.IsFinal) { session.Resolve(); }
            return true;
        }
        catch (CommandException error) when (error.Code == "INSUFFICIENT") { return false; }
    }

    static void Main(string[] args)
    {
        using (var client = new Client(args.Length > 0 ? args[0] : "127.0.0.1:6379"))
        using (var session = client.Session())
        {
            session.Execute("SET", "gold:{ann}", 100);
            session.Execute("SET", "gold:{bob}", 0);
            session.WaitCommitted();
            foreach (uint amount in new[] { 70, 70 })
                Console.WriteLine($"ann {(Trade(session, "ann", "bob", amount) ? "paid" : "cannot pay")} bob {amount}");
        }
    }
}
