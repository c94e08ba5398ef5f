"""What runs the project's checks. journal/ci-queue.md has the reasons and the numbers."""

from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
