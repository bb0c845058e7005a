module tidemark

go 1.22
