"""Plots the p99 of each second from `--json` reports, one panel a report, as SVG.

python3 bench/plot_latency.py "12 machines=a.json" "104 machines=b.json" > latency.svg
"""

import argparse
import json
import math
from html import escape
from pathlib import Path

COLOURS = {
    "chunk_get": "#0072b2",
    "chunk_put": "#009e73",
    "role_read": "#e69f00",
    "role_write": "#cc3311",
}
WIDTH, LEFT, RIGHT, TOP, PANEL, GAP = 720, 64, 16, 56, 130, 56
LEAST_MS, MOST_MS = 30, 12_000


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{escape(words)}</text>'


def panel(top: int, title: str, series: dict[str, list[float | None]]) -> list[str]:
    seconds = max(map(len, series.values()))

    def x(second: float) -> float:
        return LEFT + (WIDTH - LEFT - RIGHT) * second / max(seconds, 1)

    def y(ms: float) -> float:
        height = math.log(min(max(ms, LEAST_MS), MOST_MS) / LEAST_MS, MOST_MS / LEAST_MS)
        return top + PANEL * (1 - height)

    parts = [text(LEFT, top - 8, title, 'font-weight="bold"')]
    for ms, label in [(100, "100 ms"), (1000, "1 s"), (10_000, "10 s")]:
        parts.append(f'<path d="M{LEFT} {y(ms):.0f}H{WIDTH - RIGHT}" stroke="#ddd"/>')
        parts.append(text(LEFT - 6, y(ms) + 4, label, 'text-anchor="end"'))
    parts.append(f'<path d="M{LEFT} {top + PANEL}H{WIDTH - RIGHT}" stroke="#888"/>')
    for second in range(0, seconds + 1, 15):
        parts.append(text(x(second), top + PANEL + 16, f"{second} s", 'text-anchor="middle"'))
    for kind, values in series.items():
        points = [f"{x(at + 0.5):.0f},{y(ms):.1f}" for at, ms in enumerate(values) if ms]
        style = f'fill="none" stroke="{COLOURS[kind]}" stroke-width="1.5"'
        parts.append(f'<polyline points="{" ".join(points)}" {style}/>')
    return parts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("reports", nargs="+", metavar="TITLE=FILE")
    reports: list[str] = parser.parse_args().reports
    height = TOP + len(reports) * (PANEL + GAP) - GAP // 2
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" '
        'font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        text(LEFT, 20, "p99 of the requests due in each second:"),
    ]
    for index, (kind, colour) in enumerate(COLOURS.items()):
        parts.append(text(330 + 90 * index, 20, kind, f'fill="{colour}" font-weight="bold"'))
    for index, report in enumerate(reports):
        title, _, path = report.rpartition("=")
        series = json.loads(Path(path).read_text())["p99_ms_by_second"]
        parts += panel(TOP + index * (PANEL + GAP), title, series)
    print("\n".join([*parts, "</svg>"]))


if __name__ == "__main__":
    main()
