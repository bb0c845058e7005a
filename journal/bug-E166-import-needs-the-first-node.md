# E166. `import --config` fails while the first node is down

The independent check of the operator's tools found it on 3dcb6e1e.

**How it shows.** With the config's first node drained and stopped, `import` cannot reach a healthy cluster.

**Cause.** It tried only that node's gateway.

**Fix.** It takes the first gateway that accepts a connection.

**Test.** `an_import_goes_through_another_gateway_while_the_first_node_is_down`.
