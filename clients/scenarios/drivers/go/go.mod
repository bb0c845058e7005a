module driver

go 1.22

require (
	tidemark v0.0.0
	tidemark/examples v0.0.0
)

replace (
	tidemark => ../../../go
	tidemark/examples => ../../../../examples/go
)
