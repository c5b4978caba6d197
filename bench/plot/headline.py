#!/usr/bin/env python3
"""Draws the README's plot from the runs in headline.csv. It needs matplotlib.

A wait of `inf` in that file means that over 1% of the requests got no answer.
"""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

HERE = Path(__file__).resolve().parent
LINKS = {
    "city": "Emulated city",
    "airport": "Airport",
    "indoors-weak": "Indoors,\nweak signal",
    "train-b": "Train with\nstalls of 7 s",
    "train-a": "Train with\nstalls of 20 s",
}
# Each bar's colour, and the stacks of which it shows the best.
BARS = {
    "Larkwire": ("#0b6bcb", ["larkwire"]),
    "quiche, sending each small request up to four times": (
        "#e69f00",
        ["hedged-paced", "hedged-wide-down", "hedged-unpaced"],
    ),
    "Best of quiche, quinn, nginx and Caddy": (
        "#8c939b",
        ["quiche", "quiche-wide-down", "quiche-wide", "quinn", "nginx", "caddy"],
    ),
}

# For each link and stack, every run's p99 in seconds.
Runs = dict[tuple[str, str], list[float]]


def read_runs(path: Path) -> Runs:
    runs: Runs = defaultdict(list)
    with path.open() as file:
        for row in csv.DictReader(file):
            runs[row["link"], row["stack"]].append(float(row["small_p99_ms"]) / 1000)
    return dict(runs)


def draw_link(axes: Axes, runs: Runs, link: str) -> None:
    longest = 0.0
    for place, (label, (colour, stacks)) in enumerate(BARS.items()):
        waits = min((runs[link, stack] for stack in stacks), key=median)
        typical = median(waits)
        axes.bar(place, typical, width=0.8, color=colour, label=label)
        axes.vlines(place, min(waits), max(waits), color="#24292f", linewidth=1)
        text = f"{typical:.2f}" if typical < 1 else f"{typical:.1f}"
        axes.annotate(text, (place, max(waits)), xytext=(0, 3), textcoords="offset points", ha="center")
        longest = max(longest, *waits)
    axes.set(xticks=[], yticks=[], ylim=(0, longest * 1.12), xlabel=LINKS[link])
    for side in ("left", "right", "top"):
        axes.spines[side].set_visible(False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, default=HERE.parents[1] / "docs/reference/headline.svg")
    args = parser.parse_args()
    runs = read_runs(HERE / "headline.csv")
    # With a fixed salt and no date, the same runs give the same file.
    plt.rcParams.update({"svg.hashsalt": "headline", "font.size": 10})
    figure = plt.figure(figsize=(8.6, 3.7))
    figure.subplots_adjust(left=0.02, right=0.98, top=0.82, bottom=0.24, wspace=0.25)
    for number, link in enumerate(LINKS, 1):
        draw_link(figure.add_subplot(1, len(LINKS), number), runs, link)
    figure.text(0.02, 0.93, "Small requests' p99 wait in seconds, with 8% loss", size=13, weight="bold")
    note = "Shorter is better. Each link has its own scale. A bar is the median of three runs, and its line is their range."
    figure.text(0.02, 0.87, note, color="#57606a")
    figure.legend(*figure.axes[0].get_legend_handles_labels(), loc="lower center", ncols=3, frameon=False, fontsize=9)
    figure.savefig(args.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
