"""Reads the properties of a KML's placemarks. GDAL drops any that its schema omits, as it omits the times it writes."""

import json
import zipfile
from collections.abc import Iterator
from pathlib import Path
from xml.etree.ElementTree import Element, SubElement, TreeBuilder, tostring
from xml.parsers import expat

# The property for a time of KML's own that names only a day, a month or a year.
DAY_ONLY = "KML date"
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


def placemarks_in(element: Element, when: str | None = None) -> Iterator[tuple[Element, dict[str, str | None]]]:
    """Each with its properties. KML's own time, which may be a folder's, counts unless they have one."""
    when = element.findtext("TimeStamp/when") or element.findtext("TimeSpan/begin") or when
    if element.tag != "Placemark":
        for child in element:
            yield from placemarks_in(child, when)
        return
    properties = {key: element.findtext(key) for key in ("name", "description")}
    properties |= {"when": track.findtext("when") for track in element.iter("gx:Track")}
    properties |= {data.get("name", ""): data.text for data in element.iter("SimpleData")}
    properties |= {data.get("name", ""): data.findtext("value") for data in element.iter("Data")}
    if when and not any(value and key.lower() in ("time", "time_s") for key, value in properties.items()):
        properties["time" if "T" in when.upper() or " " in when.strip() else DAY_ONLY] = when.strip()
    yield element, properties


def check_hidden(document: Element) -> None:
    """Google Earth saves what is switched off too. If that is everything, it is plainly meant."""
    switched_off = [one for one in document.iter() if one.findtext("visibility", "").strip() in ("0", "false")]
    hidden = [placemark for one in switched_off for placemark in one.iter("Placemark")]
    if 0 < len(set(hidden)) < len(list(document.iter("Placemark"))):
        raise RuntimeError(f'its placemark "{hidden[0].findtext("name", ""):.40}" is hidden; show it, or delete it')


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
    for document in documents_of(path):
        check_hidden(document)
        for placemark, properties in placemarks_in(document):
            SubElement(copy := SubElement(layer, "Placemark"), "name").text = json.dumps(properties)
            copy.extend(geometry_of(placemark))
    if len(layer) == 0:
        raise RuntimeError("it has no placemark; save the shapes themselves, not a link to them or a picture")
    return bytes(tostring(root))
