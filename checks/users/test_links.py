"""Every relative link in the Markdown files leads somewhere."""

import re
import runpy
import subprocess
from pathlib import Path

from .conftest import ROOT


def prose(page: Path) -> str:
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def anchors(page: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def leads_somewhere(page: Path, link: str) -> bool:
    path, _, anchor = link.partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_links_and_anchors_exist() -> None:
    pages = subprocess.check_output(["git", "ls-files", "*.md"], cwd=ROOT, text=True).split()
    links = [
        (page, link)
        for page in pages
        for link in re.findall(r"\]\(([^)\s]+)\)", prose(ROOT / page))
        if "://" not in link
    ]
    assert links
    assert [(page, link) for page, link in links if not leads_somewhere(ROOT / page, link)] == []


def test_the_journals_index_lists_every_entry() -> None:
    index = runpy.run_path(str(ROOT / "journal/index.py"))["index"]()
    assert (ROOT / "journal/README.md").read_text() == index, "run journal/index.py"
