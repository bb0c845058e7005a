# Named users, and changing a password

One password opened everything, and changing it meant restarting every node and every client at once. e20c5aa had named users. None of this is on the main
job's path, so the options were compared on paper. The default user pays one test of a pointer for each command.

## Where users are kept

In e20c5aa, `ACL SETUSER` changed one gateway's memory. Now every worker speaks the Redis protocol too, so a deleted user would have lived on in all the other processes.

| Option | Against it |
| --- | --- |
| Each process's memory | As above. A restart also brings a deleted user back |
| The coordinator's record | One change would reach every node. But a rewind or an old store would bring back a deleted user, and nobody could log in at a gateway that has no view |
| **A file on each node, which every process follows** | Chosen. A change must be made on each node, as in Redis Cluster. `ACL SETUSER` edits the file, on a thread of its own so that a stalled disk holds up no reply |

A file is read five times a second, and a change counts once two readings agree. With inotify alone, an editor that empties the file before it writes would have closed every named connection.

## What outlasts the check

e20c5aa checked rights only as a command arrived. So a deleted user's subscriber went on hearing messages, and its `BLPOP` took a job. Now each thread
reviews its logins when the users change, before it delivers anything more.

Reading that code against today's found three more ways round the check, each now with a test. `WATCH` checked only every other key. `SESSION DO token EXEC` takes
encoded commands as arguments. And a script inside a token's `TRANSACTION` needs its permit too, with its count of words raised.

## The password

| Option | Against it |
| --- | --- |
| Several lines in the file | A password from `openssl rand -base64 64` already has two lines, and each half would become one |
| `user default >old >new` in the file of users | It keeps hashes, and the native handshake needs a key that is not in any such file |
| `password.old` beside the file | Someone may already have such a file, with a password that leaked |
| **`password.next`** | Chosen. The last step is one rename |
