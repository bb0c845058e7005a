# Config files as people save them

The sample config, two workloads and a file of users were each written again in about 25 ways: other line ends, a byte-order mark, quoted numbers, odd spaces, empty values and so on.
Each was parsed, and the result compared with the original's.

| Found | Now |
| --- | --- |
| An empty workload, as a failed copy leaves, ran the defaults at six million operations a second | Refused |
| An empty path meant the config's own directory, so `dir = ""` put the data in `/etc/tidemark` | Refused |
| Bare carriage returns, a Markdown fence, a quoted number and a no-break space | Unchanged. TOML forbids them, and the error shows the line |

All the rest gave the same result, or the change that was meant.
