# 410. TLS 1.2 past 2^24 records

rustls allows one AES-GCM key 2^24 records. TLS 1.3 then changes keys. TLS 1.2 cannot, so its connection was closed ([B89](bug-B89-long-lived-tls-1-2-connection-cut.md)). The last option was chosen.

| Option | What it leaves |
| --- | --- |
| Refuse TLS 1.2, or its AES-GCM | Clients that have nothing else are locked out |
| Close near the limit, as a clean stop does | With no fault, it ends watches, subscriptions and sessions, and must guess where a pipeline ends |
| Prefer ChaCha20, and lift the limit for the rest | A smaller margin for clients that have only AES-GCM |

rustls chose its limit to keep an attacker's chance of telling the cipher from a random one at 2^-60, with records of 16 KiB. That bound grows with the square of the data.
So it is about 2^-40 after 256 TiB on one connection, and short replies use far less of it. ChaCha20 takes more processor time than AES with hardware support. That was not measured.
