# D126. C++'s `code()` aborts on an error of one word

The independent check of the client libraries found it on 3dcb6e1e.

**How it showed.** A script returned `{err='SOLDOUT'}`, and C++'s `code()` threw inside the handler.

**Cause.** It passed `npos` as a length.

**Fix.** It uses `substr`.

**Tests.** `D126_cpp_command_errors_code_aborts_on_a_one_word_error.py` in `tests/bugs/cases`. The scenario `test_a_scripts_error_is_its_own_whatever_it_says`.

**Cost.** None.
