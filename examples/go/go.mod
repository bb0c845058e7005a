module tidemark/examples

go 1.22

require tidemark v0.0.0

replace tidemark => ../../clients/go
