# F919: a `script_name` header got around every route's rules

The outside test of the edge found it. At gunicorn, `POST /x/pay` with `script_name: /x` paid with no key, and one such GET planted a wrong page in the cache.

**Cause.** gunicorn takes that field for CGI's variable, and cuts its value off the path.

**Fix.** The edge removes fields that are named as CGI's variables. Dropping every name with an underscore, as nginx does, would lose `api_key`.

**Test.** `admission::no_field_sets_a_variable_of_cgi`.

**Cost.** An app's own header with such a name, like `remote_user`, must be spelled with a hyphen.
