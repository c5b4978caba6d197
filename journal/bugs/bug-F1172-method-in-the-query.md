# F1172: `_method` in a query passed a route's rules

Reading the rule of admission showed it. `POST /t?_method=GET` needed no token on a cached route with `user`.

**Cause.** Only headers counted as overrides, though Express, Laravel and Spring can take the method from a parameter.

**Fix.** `semantics::methods_in_query` feeds the one list of overrides, so admission, the cache and hedging all see it. The client does not repeat such a GET.
A form's body can hold the same parameter. Admission comes before the body, and such a POST reaches its backend as any POST does.

**Cost.** The query is parsed for each reading of the method. Not measured.

**Test.** `admission::a_method_in_the_query_counts_as_one_in_a_header_does`, which failed first. The client's is `refusals::a_get_whose_query_names_a_method_is_not_sent_again_once_it_may_have_run`.
