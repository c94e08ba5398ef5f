// What is kept of one member's last tick.
#pragma once

#include "data/forecasts/places.hpp"
#include "data/replay.hpp"

namespace tickgrid::data {

/// A field whose values an ensemble sums up.
struct Measure {
  enum class Kind : u8 {
    arrival,  ///< the outlined field, if it is the time at which a cell was reached
    reach,    ///< any other outlined field, of which it only counts whether a cell is outlined
    value,
  };

  Kind kind = Kind::value;
  FieldLayout field;
  /// Lower values are not kept, and nor are 0 and NaN.
  double least = -HUGE_VAL;
  /// See Layer::at_tick_start.
  bool at_tick_start = false;

  /// The cells of a tile that are kept. It sets those of `values`.
  Mask read(const grid::TileRecord& tile, const Schema& schema, Plane<float>& values) const;
};

/// The outlined field, if there is one, and then those that are named. A model with no times of arrival has all its
/// fields by default. One with no place has no measures. Throws a UserError for a name that is no field's.
std::vector<Measure> measures_of(const Scenario& scenario, std::vector<std::string> fields);

/// The least value of a measure in each place, or infinity if it has none there.
std::vector<float> firsts_in(const Places& places, const Measure& outlined, const Kernel& model, Replay& replay);

/// What is taken of each member.
struct Survey {
  std::vector<Measure> measures;
  std::optional<Georeference> place;
  const Places& places;
};

/// Its bytes are a Head, the row, the places' values, and then each tile's key and Cells for each measure.
class Outcome {
 public:
  /// The cells of one measure in one tile. Their values follow, row by row.
  struct Cells {
    const std::byte* mask = nullptr;
    const std::byte* values = nullptr;
  };
  struct Label {
    u64 ensemble = 0;  ///< its fingerprint
    u32 member = 0;
    u32 measures = 0;

    friend bool operator==(Label, Label) = default;
  };

  Outcome() = default;
  /// `cells` begin the member's row of members.csv.
  static Outcome of(Label label, std::string cells, const Survey& survey, const Kernel& model, Replay& member);
  /// The headings of what of() adds to the row.
  static std::string headings(const Schema& schema, std::span<const Measure> measures);
  /// Nothing if they are damaged, or have another label.
  static std::optional<Outcome> read(Label label, Bytes bytes);

  const Bytes& bytes() const { return bytes_; }
  std::string_view row() const;
  float first_in(std::size_t place) const;
  /// In order.
  const std::vector<TileKey>& tiles() const { return tiles_; }
  /// Nothing if it has none.
  std::optional<Cells> cells_in(TileKey tile, u32 measure) const;

 private:
  struct Head {
    u64 checksum = 0;  ///< of all that follows it
    Label label;
    u32 row_bytes = 0;
    u32 places = 0;
  };

  explicit Outcome(Bytes bytes);

  Bytes bytes_;
  Head head_;
  std::vector<TileKey> tiles_;
  std::vector<const std::byte*> cells_;  ///< by tile, and then by measure
};

}  // namespace tickgrid::data
