// Moves gold between two players, who may be on different shards.
//
//     tidemark up
//     cargo build --release -p tidemark-c && export LD_LIBRARY_PATH=target/release
//     mcs -out:trade.exe examples/Trade.cs clients/csharp/Tidemark.cs && mono trade.exe 127.0.0.1:6379
//
// A session loses only its newest operations, so a credit can never outlive its debit. What is left
// to handle is a debit with no credit: a rollback took the credit, or the payee's shard would not run
// it. From the debit on, the gold is in the trade's hands. It does not return or give up until the
// gold is in one purse or the other.

using System;
using System.Threading;
using Tidemark;

public static class Example
{
    // Returns true once the trade is committed, or false if the payer cannot afford it.
    //
    // If the payee cannot take the gold, the payer gets it back, and the reason is thrown. A
    // rollback that took earlier work took the whole trade too, and is the caller's to acknowledge.
    // The gold can end in neither purse only if the session expires, by default a day into an outage.
    public static bool Trade(Session session, string payer, string payee, uint amount)
    {
        long start = session.Issued;
        long debit = 0; // The number of the debit, while it stands.
        while (true)
        {
            try
            {
                try
                {
                    if (debit == 0)
                    {
                        Run(session, "DEBIT", payer, amount);
                        debit = session.Issued;
                    }
                }
                catch (CommandException error)
                {
                    WaitCommitted(session); // The balance that it saw could still be undone.
                    if (error.Code != "INSUFFICIENT") throw;
                    return false;
                }
                // The gold is offered to each in turn until one takes it.
                Exception refusal;
                while ((refusal = Offer(session, payee, amount)) != null && Offer(session, payer, amount) != null)
                    Thread.Sleep(100);
                WaitCommitted(session);
                if (refusal != null) throw refusal;
                return true;
            }
            catch (RollbackException rollback) when (rollback.Kept >= start)
            {
                Console.WriteLine(rollback.Message);
                session.Acknowledge();
                // If both halves are gone, start again.
                // Otherwise the payer has paid for good, and only the credit is owed.
                if (debit > rollback.Kept) debit = 0;
            }
        }
    }

    // Returns why not, if the player cannot take the gold.
    static Exception Offer(Session session, string player, uint amount)
    {
        try
        {
            Run(session, "INCRBY", player, amount);
            return null;
        }
        catch (Exception error) when (error is CommandException || error is RefusedException || error is UnavailableException)
        {
            return error;
        }
    }

    // Even if the session has a timeout, this waits as long as it takes to learn whether the command ran.
    static void Run(Session session, string name, string player, uint amount)
    {
        try { session.Execute(name, "gold:{" + player + "}", amount); }
        catch (InDoubtException doubt) when (!doubt.IsFinal) { session.Resolve(); }
    }

    public static void WaitCommitted(Session session)
    {
        while (true)
        {
            try { session.WaitCommitted(); return; }
            catch (UnavailableException) { }
        }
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
