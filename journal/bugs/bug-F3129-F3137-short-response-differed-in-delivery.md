# F3129 and F3137: a short response could not go on because of `expires` or `larkwire-upload`

Two outside tests found them: a tile from nginx with `expires`, and a receipt through an HTTP/2 backend.

**Cause.** All but seven headers had to match, whatever the tag said.

**Fix.** No header of Larkwire's own counts, and nor do `expires` and `via`. With equal strong tags only cookies and the headers
about the content do. Every byte is still compared.

**Cost.** None.

**Test.** `fields_about_delivery_never_count_and_a_strong_tag_excuses_all_but_cookies_and_content`.
