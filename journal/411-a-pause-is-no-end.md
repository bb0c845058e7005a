# 411. A pause behind a long piece is no end

A stop took any pause of 250 ms for the end of a pipeline ([B87](bug-B87-clean-stop-cuts-pipeline-then-runs-twice.md)). Only the last option was built.

| Option | What it leaves |
| --- | --- |
| Hold the last bytes for longer | It moves the bound. Near 5 s the client's read times out, and that repeats the pipeline too |
| Keep every connection that has written open to the deadline | Nearly every stop takes 10 s, and every busy client gets errors |
| Do so only behind a long piece | A busy client of long pipelines gets errors |
| The same, but let go of a client that shows that it waits for its replies | See below |

Libraries cut a pipeline only where a buffer has filled, so two short pieces show an end. A client shows that it waits by keeping silent through holds of 0.25, 0.75 and 1.5 s, and by going on at once after the first two.
A pipeline whose own pauses match those three in turn would be cut. So would one that is silent until the ninth second, or is written in pieces of under 1 KiB.
