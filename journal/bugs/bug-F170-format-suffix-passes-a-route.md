# F170: `/payments.json` got around a route on Rails

The trust tester found it. It reached the payment handler with no key and no token.

**Cause.** No reading of a path dropped a format, or a script such as `/index.php`.

**Fix.** Where such a reading leads to a route that demands more of a payment, the request gets that route if the pool is the
same. Otherwise a write is refused. Refusing every such path was rejected: `/app.js` beside a route `/app` is plain use.

**Cost.** Larkwire's client learns from a 400 that such a path needs a key.

**Test.** `routes::a_format_or_a_script_in_the_path_gets_the_rules_of_the_protected_route_in_its_pool`.
