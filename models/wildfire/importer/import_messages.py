"""What an import says to the user, and the settings that it is given."""

import functools
import sys
from collections.abc import Callable, Collection
from typing import NoReturn


Options = dict[str, str]
TABLES = {argument.partition(".")[0] for argument in sys.argv[1:]}
# What is being imported: a whole scenario, or only new weather or places.
SUBJECT = "weather" if "news" in TABLES else "places" if "grid" in TABLES else "landscape"


def refuse(key: str, mend: str) -> NoReturn:
    # Only the last line is shown, and some of GDAL's errors have several.
    print(f"{SUBJECT if key == 'landscape' else key}:", *mend.splitlines(), file=sys.stderr)
    sys.exit(2)


@functools.cache
def note(text: str) -> None:
    """Said once, though the landscape is read twice."""
    print(f"{SUBJECT}: {text}", file=sys.stderr)


def choice(options: Options, key: str, allowed: Collection[str], otherwise: str) -> str:
    if key in options and options[key] not in allowed:
        refuse(f"landscape.{key}", "must be one of: " + ", ".join(allowed))
    return options.get(key, otherwise)


def setting_of(key: str) -> str:
    """A layer is the landscape's, unless its key says otherwise."""
    return key if "." in key else f"landscape.{key}"


def refusal_of(key: str, path: str) -> Callable[[str], NoReturn]:
    def refuse_file(mend: str) -> NoReturn:
        refuse(setting_of(key), f"{path} {mend}")

    return refuse_file
