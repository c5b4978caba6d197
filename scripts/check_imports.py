#!/usr/bin/env python3
"""Checks that no modules import each other in a circle, in Rust or in Python.

In Rust a module and its children are one unit, whose files may share a type. So the check is among siblings, at every
level: if anything in `a` names anything in `b`, nothing in `b` may lead back to `a`. Re-exports are followed.
"""

import ast
import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from pathlib import Path

from repository import ROOT, tracked

Name = tuple[str, ...]
# For each module, the modules that it imports and a place where it does.
Graph = dict[str, dict[str, str]]


def flatten(tree: str) -> Iterator[tuple[Name, str]]:
    """Each path of a `use` tree, with the name that it goes by."""
    stack: list[Name] = [()]
    path: Name = ()
    alias = ""
    for token in re.findall(r"\bas \w+|\w+|[{},*]", tree + ","):
        if token == "{":
            stack.append(stack[-1] + path)
            path = ()
        elif token in ",}":
            if path:
                whole = stack[-1] + (() if path == ("self",) else path)
                yield whole, alias or whole[-1]
            path, alias = (), ""
            if token == "}":
                stack.pop()
        elif token.startswith("as "):
            alias = token[3:]
        else:
            path += (token,)


class Crate:
    """The modules below one `lib.rs` or `main.rs`, without their unit tests."""

    def __init__(self, root: Path) -> None:
        self.folder = root.parent
        self.files: dict[Name, Path] = {}
        self.imports: dict[Name, dict[str, Name]] = {}
        self.paths: dict[Name, list[Name]] = {}
        self.read((), root)

    def read(self, module: Name, file: Path) -> None:
        code = re.sub(r"(?m)^\s*//.*", "", file.read_text())
        code = re.sub(r"(?ms)^#\[cfg\(test\)\]\n(?:pub\S* )?mod \w+(?:;| \{.*?^\})", "", code)
        statement = r"(?m)^\s*(?:pub\S* )?use ([^;]+);"
        used = [leaf for tree in re.findall(statement, code) for leaf in flatten(tree)]
        spelt = re.findall(r"\b\w+(?:::\w+)+", re.sub(statement, "", code))
        self.files[module] = file
        self.imports[module] = {name: path for path, name in used}
        self.paths[module] = [path for path, _ in used] + [tuple(path.split("::")) for path in spelt]
        for child in re.findall(r"(?m)^(?:pub\S* )?mod (\w+);", code):
            place = self.folder.joinpath(*module, child)
            for candidate in (place.with_suffix(".rs"), place / "mod.rs"):
                if candidate.exists():
                    self.read((*module, child), candidate)

    def owner(self, module: Name, path: Name) -> Name:
        """The module that defines what `path` means in `module`."""
        if not path:
            return module
        first, rest = path[0], path[1:]
        step = {"crate": (), "self": module, "super": module[:-1]}.get(first, (*module, first))
        if step in self.files:
            return self.owner(step, rest)
        imported = self.imports[module].get(first)
        return self.owner(module, imported + rest) if imported and imported[0] != first else module

    def graph(self) -> Graph:
        graph: Graph = defaultdict(dict)
        for module, paths in self.paths.items():
            for path in paths:
                owner = self.owner(module, path)
                fork = next((at for at, (a, b) in enumerate(zip(module, owner, strict=False)) if a != b), None)
                if fork is not None:
                    source, target = ("::".join(name[: fork + 1]) for name in (module, owner))
                    graph[source][target] = f"{self.files[module].relative_to(ROOT)} names {'::'.join(path)}"
        return graph


def python_graph() -> Graph:
    graph: Graph = defaultdict(dict)
    for file in tracked("*.py"):
        for node in ast.walk(ast.parse(file.read_text())):
            if isinstance(node, ast.Import):
                names = [alias.name for alias in node.names]
            elif isinstance(node, ast.ImportFrom):
                names = [node.module or "", *(f"{node.module or ''}.{alias.name}" for alias in node.names)]
            else:
                continue
            for name in names:
                for folder in file.parents[:2]:
                    target = folder / (name.strip(".").replace(".", "/") + ".py")
                    if target.exists() and target != file:
                        graph[str(file)][str(target)] = f"{file.relative_to(ROOT)} imports {name}"
    return graph


def cycles(graph: Graph) -> Iterator[str]:
    while True:
        try:
            TopologicalSorter(graph).prepare()
            return
        except CycleError as error:
            circle = error.args[1][::-1]
            steps = [graph[source].pop(target) for source, target in pairwise(circle)]
            yield "\n  ".join(["an import cycle:", *steps])


if __name__ == "__main__":
    graphs = [Crate(root).graph() for root in tracked("*/lib.rs") + tracked("*/main.rs")] + [python_graph()]
    sys.exit("\n".join(cycle for graph in graphs for cycle in cycles(graph)) or None)
