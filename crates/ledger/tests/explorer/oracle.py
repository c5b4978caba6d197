"""Evaluates one expression a line in the guard's rules.py, after replacing one piece of its text if two are given."""

import sys
from pathlib import Path

path, *change = sys.argv[1:]
source = Path(path).read_text()
if change:
    rule, without_it = change
    if source.count(rule) != 1:
        sys.exit(f"{path} has {rule!r} {source.count(rule)} times; bring the explorer's list of rules up to date")
    source = source.replace(rule, without_it)
rules: dict[str, object] = {}
exec(compile(source, path, "exec"), rules)  # noqa: S102 - running that file is the purpose
for line in sys.stdin:
    print(*map(int, eval(line, rules)), flush=True)
