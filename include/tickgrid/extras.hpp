// What few models need. Such a model derives from one of these, publicly. Any thread may call them at any time.
#pragma once

#include "tickgrid/kernel.hpp"

namespace tickgrid {

/// For live inputs that are too large for the log.
class Condensing {
 public:
  virtual ~Condensing() = default;

  /// Inputs of at most `most_bytes` of JSON each, with no white space, that are logged in its place, in order. The last
  /// has its effect. The others must have none, as a failure may leave them without it. Empty if it cannot be done.
  /// It is asked of a model that has had no input.
  virtual std::vector<std::string> condense(const Settings& input, std::size_t most_bytes) const = 0;
  /// For one of those others, which was logged in that tick and left without the last: a short input that makes the
  /// model forget it, and has no effect where it is missing. The run logs that, and puts it in the part's place too.
  /// Empty if there is none, and the part then keeps its room.
  virtual std::string cancel(const Settings& /*part*/, Tick /*tick*/) const { return {}; }
};

/// A live input is tried together with all that are planned for later ticks, which takes long if they are many.
class Commuting {
 public:
  virtual ~Commuting() = default;

  /// Whether the model accepts and does the same if this input is added before those of earlier ticks, or after those
  /// of later ones. It then need not be added again. The answer must follow from the input alone.
  virtual bool commutes(const Settings& input) const = 0;
};

struct NamedPlace {
  std::string name;
  Point cell;
  /// Around all its cells, if it has more than that one. See Watching::arrival_in().
  std::optional<Bounds> area = {};
};

struct PlaceHistory {
  std::optional<float> arrival_s;
  std::string field;
  std::vector<float> values;  ///< of that field, in each tick from 0 on
};

/// For places whose history the model keeps in the memos of their tiles, and GET /v1/places serves.
class Watching {
 public:
  virtual ~Watching() = default;

  virtual std::span<const NamedPlace> places() const = 0;
  /// `memo` is that of the place's tile in that tick, and empty if there is no such tile.
  virtual PlaceHistory history(std::size_t place, std::span<const std::byte> memo, Tick tick) const = 0;
  /// Asked of each tile with an active cell in a place's `area`. The least answer is the place's `arrival_s`, unless
  /// its history has an earlier one. `cells` are the tile's, without their blank end.
  virtual std::optional<float> arrival_in(std::size_t /*place*/, Point /*origin*/,
                                          std::span<const std::byte> /*cells*/) const {
    return std::nullopt;
  }
};

/// For a model whose members differ by a table `variation` in its settings, and not by the scenario's seed. That has
/// `from_tick` and `seed`. Their inputs were accepted by a run that was not varied.
class Varying {
 public:
  virtual ~Varying() = default;

  /// Throws a UserError if the model cannot follow what its inputs and its variation make together.
  virtual void check_variation() const = 0;
};

/// An even sample of the cells whose Weighing::surveyed_field() is not zero, as a tick has left them.
struct Survey {
  Tick tick = 0;
  std::vector<Point> cells;
};

/// For live inputs that may undo much of a run, which only its cells can show.
class Weighing {
 public:
  virtual ~Weighing() = default;

  virtual std::string_view surveyed_field() const = 0;
  /// Whether a live run must be surveyed for this input. It is asked of a model that has had no input.
  virtual bool may_undo(const Settings& input) const = 0;
  /// A cause and a mend, if the inputs of that tick should be refused. `survey` may take long. It is of a tick shortly
  /// before, or empty if none is known. This is never asked of inputs that a run has accepted.
  virtual std::optional<std::string> doubt_about_inputs(Tick tick, const std::function<Survey()>& survey) const = 0;
};

struct WeatherReport {
  /// The wind as the tick begins. Of one that differs from place to place, it is the mean.
  double speed_m_s = 0;
  double from_deg = 0;  ///< clockwise from true north
  /// How much of it is a live reading's, from 0 to 1. The rest is the forecast's.
  double live_share = 0;
  /// The simulated time at which the latest forecast runs out, if it ever does.
  std::optional<double> ends_s;
  /// When the weather first ran out, if that was before the tick's end.
  std::optional<double> ran_out_s;
  /// When it last did so, and when newer weather then began, if that too was before the tick's end.
  std::optional<double> lapsed_s = {};
  std::optional<double> resumed_s = {};
};

/// New weather, as a user has it. Its paths are relative to one folder.
struct WeatherFiles {
  /// What a TOML file holds, or else a table whose `files` lists their paths.
  Settings settings;
  /// The contents of a file, as a string of JSON.
  std::function<std::string(const Settings& path)> quote_file;
  /// Runs the program as an import is run, and returns all that it writes to descriptor 3.
  std::function<std::string(const Import&)> run;
  /// All the scenario's imported pages.
  const Pages& pages;
};

/// For a model whose weather the status, the map and exports tell of.
class Forecasting {
 public:
  virtual ~Forecasting() = default;

  /// A copy of the model that only reports the weather is given no other inputs.
  virtual bool changes_weather(const Settings& input) const = 0;
  virtual WeatherReport weather_in(Tick tick) const = 0;
  /// Throws a UserError if the weather runs out within so many ticks.
  virtual void require_weather(Tick ticks) const = 0;
  /// The JSON of an input, of any size, that brings that weather in that tick or a later one. It is asked of a model
  /// that has had no input.
  virtual std::string input_for(const WeatherFiles& /*files*/, Tick /*tick*/) const {
    throw UserError("this model reads no files of weather");
  }
  /// Whether it would take the place of such an input.
  virtual bool is_forecast(const Settings& /*input*/) const { return false; }
};

/// Those that a model has. They live as long as its kernel.
struct Extras {
  const Condensing* condensing = nullptr;
  const Watching* watching = nullptr;
  const Varying* varying = nullptr;
  const Weighing* weighing = nullptr;
  const Forecasting* forecasting = nullptr;
  const Commuting* commuting = nullptr;
};

/// A kernel that may have some.
class WithExtras {
 public:
  virtual ~WithExtras() = default;
  virtual Extras extras() const = 0;
};

inline Extras extras_of(const Kernel& kernel) {
  const auto* const with = dynamic_cast<const WithExtras*>(&kernel);
  return with != nullptr ? with->extras() : Extras{};
}

}  // namespace tickgrid
