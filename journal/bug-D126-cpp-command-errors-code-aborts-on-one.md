# D126. C++'s `code()` aborts on an error of one word

**Open.** The independent check of the client libraries found it on 3dcb6e1e.

**How it shows.** In C++, asking a CommandError for its `code()` aborts the process if the error is one word.

Promise: every library has each listed kind of error and field.

Trigger: plain use, with no fault. A script returns `{err = 'SOLDOUT'}`, and the caller's handler for CommandError reads the code.

**Cause.** `tidemark.hpp` gives `find(' ')` to `std::string(pointer, length)`. With no space that length is `npos`, so std::length_error is thrown from inside the handler. Python, TypeScript and C# give "SOLDOUT".

**Test.** `D126_cpp_command_errors_code_aborts_on_a_one_word_error.py` in `tests/bugs/cases`.
