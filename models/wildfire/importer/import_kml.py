"""Reads the properties of a KML's placemarks. GDAL drops any that its schema omits, as it omits the times it writes."""

import html
import json
import re
import zipfile
from collections.abc import Iterator
from pathlib import Path
from xml.etree.ElementTree import Element, SubElement, TreeBuilder, tostring
from xml.parsers import expat

# A row of the table that ArcGIS writes as a description, or a line of FIRMS's.
ROW = re.compile(r"<t[dh][^<>]*>([^<>]+)</t[dh]>\s*<td[^<>]*>([^<>]*)</td>|<b>([^<>:]+):\s*</b>([^<>]*)", re.IGNORECASE)
GEOMETRIES = {"Point", "LineString", "LinearRing", "Polygon", "MultiGeometry", "gx:Track", "gx:MultiTrack"}
NAMESPACES = {"xmlns": "http://www.opengis.net/kml/2.2", "xmlns:gx": "http://www.google.com/kml/ext/2.2"}


def usual_name(tag: str) -> str:
    """Each writer chooses its own prefixes."""
    name = tag.rpartition(":")[2]
    return f"gx:{name}" if name in ("Track", "MultiTrack", "coord") else name


def parse(text: bytes) -> Element:
    """With no namespaces, since ArcGIS uses one that it does not declare."""
    parser, tree = expat.ParserCreate(), TreeBuilder()
    parser.StartElementHandler = lambda tag, attributes: tree.start(usual_name(tag), attributes)
    parser.EndElementHandler = lambda tag: tree.end(usual_name(tag))
    parser.CharacterDataHandler = tree.data
    parser.Parse(text, True)
    return tree.close()


def check_links(documents: list[Element], names: list[str]) -> list[Element]:
    """A link may lead only to one of `names`, which are read anyway."""
    for link in (link for document in documents for link in document.iter("NetworkLink")):
        if (target := link.findtext(".//href", "").strip()).removeprefix("./") not in names:
            raise RuntimeError(f'it links to "{target:.80}"; save the shapes themselves, not a link to them')
    return documents


def documents_of(path: str) -> list[Element]:
    try:
        if not zipfile.is_zipfile(path):
            return check_links([parse(Path(path).read_bytes())], [])
        with zipfile.ZipFile(path) as archive:
            # macOS packs each file's attributes beside it, as ._doc.kml.
            names = [name for name in archive.namelist() if not Path(name).name.startswith("._")]
            names = [name for name in names if name.lower().endswith(".kml")]
            return check_links([parse(archive.read(name)) for name in names], names)
    except (expat.ExpatError, zipfile.BadZipFile) as error:
        raise RuntimeError(f"it is damaged or cut short ({error}); save it again")


def properties_of(placemark: Element) -> dict[str, str | None]:
    description = placemark.findtext("description", "")
    properties = {"name": placemark.findtext("name"), "description": ROW.sub("", description)}
    for row in ROW.findall(description):
        key, value = (html.unescape(cell).strip() for cell in (row[:2] if row[0] else row[2:]))
        properties[key] = None if value == "<Null>" else value
    properties |= {"when": track.findtext("when") for track in placemark.iter("gx:Track")}
    # The third kind of data is in a namespace of the writer's own.
    for data in placemark.iterfind("ExtendedData//*"):
        if data.tag == "Data":
            properties[data.get("name", "")] = data.findtext("value")
        elif len(data) == 0 and data.tag not in ("value", "displayName"):
            properties[data.get("name", data.tag)] = data.text
    return properties


def placemarks_in(element: Element, inherited: dict[str, str]) -> Iterator[tuple[Element, dict[str, str | None]]]:
    """Each with its properties. KML's own time, which may be a folder's, counts unless they have one."""
    own = {
        "time": element.findtext("TimeStamp/when") or element.findtext("TimeSpan/begin"),
        "KML end": element.findtext("TimeSpan/end"),
        "KML folder": element.tag == "Folder" and element.findtext("name"),
        "KML hidden": element.findtext("visibility", "").strip() in ("0", "false")
        and (element.findtext("name") or "?"),
    }
    inherited = inherited | {key: value for key, value in own.items() if value}
    if element.tag != "Placemark":
        for child in element:
            yield from placemarks_in(child, inherited)
        return
    properties = {key: value for key, value in properties_of(element).items() if value}
    if any(key.lower() in ("time", "time_s") for key in properties):
        inherited.pop("time", None)
    yield element, {**inherited, **properties}


def geometry_of(placemark: Element) -> list[Element]:
    """One at most. GDAL keeps only the last geometry of a placemark, and the last ring of a boundary."""
    for polygon in placemark.iter("Polygon"):
        if len(polygon.findall("outerBoundaryIs/LinearRing")) > 1:
            raise RuntimeError("one of its polygons has several outer rings; make a polygon of each")
        for boundary in polygon.findall("innerBoundaryIs"):
            polygon.remove(boundary)
            for ring in boundary.findall("LinearRing"):
                SubElement(polygon, "innerBoundaryIs").append(ring)
    if len(parts := [child for child in placemark if child.tag in GEOMETRIES]) < 2:
        return parts
    (whole := Element("MultiGeometry")).extend(parts)
    return [whole]


def flattened(path: str) -> bytes:
    """A KML of one layer, in which each placemark has only its geometry and, as its name, its properties in JSON."""
    layer = SubElement(root := Element("kml", NAMESPACES), "Document")
    placemarks = [one for document in documents_of(path) for one in placemarks_in(document, {})]
    # Google Earth saves what is switched off too. If that is everything, it is plainly meant.
    shown = {"KML hidden": None} if all("KML hidden" in properties for _, properties in placemarks) else {}
    for placemark, properties in placemarks:
        SubElement(copy := SubElement(layer, "Placemark"), "name").text = json.dumps({**properties, **shown})
        copy.extend(geometry_of(placemark))
    if len(layer) == 0:
        raise RuntimeError("it has no placemark; save the shapes themselves, not a link to them or a picture")
    return bytes(tostring(root))
