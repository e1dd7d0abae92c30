"""Writes README.md beside this file from the entries' titles. Run it after adding an entry."""

from itertools import groupby
from pathlib import Path

JOURNAL = Path(__file__).resolve().parent
PARTS = {
    "decisions": "Design decisions",
    "measurements": "Measurements",
    "reviews": "Checks and reviews",
    "bugs": "Bugs",
}
OPENING = """\
# The journal

Each file tells of one decision, measurement or bug, as things stood when it was written. \
[The manual](../README.md#manual) has the present, and \
[the known issues](../docs/known-issues.md) have the bugs that are still open. \
`python3 journal/index.py` writes this page.
"""


def link(entry: Path) -> str:
    title = entry.read_text().partition("\n")[0].removeprefix("# ")
    return f"- [{title}]({entry.relative_to(JOURNAL)})\n"


def index() -> str:
    page = OPENING
    for part, heading in PARTS.items():
        page += f"\n## {heading}\n"
        entries = sorted((JOURNAL / part).rglob("*.md"), key=lambda path: (path.parent, path.name))
        for area, files in groupby(entries, key=lambda path: path.parent.name):
            if area != part:
                page += f"\n### {area.replace('-', ' ').capitalize()}\n"
            page += "\n" + "".join(map(link, files))
    return page


if __name__ == "__main__":
    (JOURNAL / "README.md").write_text(index())
