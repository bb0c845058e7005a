# Builds the examples, drivers and tests of C, C++, C# and Go, for `clients/test.sh`:
#     cargo build -p tidemark-c && make -f clients/native.mk
LIBRARY ?= $(CURDIR)/target/debug
BUILD := $(LIBRARY)/clients
DRIVERS := clients/scenarios/drivers
FLAGS := -O1 -Wall -Wextra -Iclients/c
LINK = -L$(LIBRARY) -Wl,-rpath,$(LIBRARY) -ltidemark -o $@
C = $(CC) $(FLAGS) $< $(LINK)
CPP = $(CXX) -std=c++17 $(FLAGS) -Iclients/cpp $< $(LINK)
CSHARP = mcs -out:$@ $(filter %.cs,$^)

C_PROGRAMS := $(addprefix $(BUILD)/,trade-c driver-c misuse-c rate)
CPP_PROGRAMS := $(addprefix $(BUILD)/,trade-cpp driver-cpp misuse-cpp)
CSHARP_PROGRAMS := $(addprefix $(BUILD)/,trade.exe driver.exe misuse.exe)

all: $(C_PROGRAMS) $(CPP_PROGRAMS) $(CSHARP_PROGRAMS) go

$(BUILD)/trade-c: examples/trade.c ; $(C)
$(BUILD)/driver-c: $(DRIVERS)/driver.c examples/trade.c ; $(C)
$(BUILD)/misuse-c: clients/c/tests/misuse.c ; $(C)
$(BUILD)/rate: clients/c/rate.c ; $(C)
$(BUILD)/trade-cpp: examples/trade.cpp ; $(CPP)
$(BUILD)/driver-cpp: $(DRIVERS)/driver.cpp examples/trade.cpp ; $(CPP)
$(BUILD)/misuse-cpp: clients/cpp/tests/misuse.cpp ; $(CPP)
$(BUILD)/trade.exe: examples/Trade.cs ; $(CSHARP)
$(BUILD)/driver.exe: $(DRIVERS)/Driver.cs examples/Trade.cs ; $(CSHARP) -main:Driver
$(BUILD)/misuse.exe: clients/csharp/tests/Misuse.cs ; $(CSHARP)

$(C_PROGRAMS) $(CPP_PROGRAMS): clients/c/tidemark.h | $(BUILD)/libtidemark.so
$(CPP_PROGRAMS): clients/cpp/tidemark.hpp
$(CSHARP_PROGRAMS): clients/csharp/Tidemark.cs | $(BUILD)/libtidemark.so

# Go knows by itself what is out of date. Its race detector needs the C compiler.
.PHONY: go
go:
	CC=$(CC) go -C $(DRIVERS)/go build -race -o $(BUILD)/driver-go
	CC=$(CC) go -C examples/go build -race -o $(BUILD)/trade-go ./trade/demo

# Mono looks for the library beside the program.
$(BUILD)/libtidemark.so:
	mkdir -p $(BUILD) && ln -sf ../libtidemark.so $@
