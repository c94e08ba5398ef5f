// A fire and its smoke on a real landscape. docs/wildfire.md says what is modelled and what is not.
#include <functional>

#include "bundled.hpp"
#include "tickgrid/model.hpp"
#include "wildfire/appearance.hpp"
#include "wildfire/land/mesh.hpp"
#include "wildfire/memo.hpp"
#include "wildfire/physics/burning.hpp"
#include "wildfire/smoke/smoke.hpp"
#include "wildfire/spread/front.hpp"
#include "wildfire/spread/speed_limit.hpp"
#include "wildfire/weather/gridded_news.hpp"
#include "wildfire/weather/weather_files.hpp"

namespace tickgrid::models::fire {
namespace {

void paint_pm25(std::span<const std::byte> memo, Selection cells, Plane<std::uint16_t>& values) {
  const Haze haze = Memo::read(memo).haze;
  Haze::Brush brush;
  if (!haze.ug_m3.empty()) brush.fit(haze, cells);
  haze.paint(brush, cells, [&](int r, int west, const Haze::Run& run) {
    for (int c = 0; c < Haze::kRun; ++c) values[r][west + c] = std::uint16_t(std::int32_t(run[c]));
  });
}

void compute_spread(const Cells& cells, Selection selection, Plane<float>& m_min) {
  for_each_column(selection.rows, [&](int r) {
    for (int c = 0; c < kTileSide; ++c) m_min[r][c] = 60 * Motion(cells.motion[r][c]).front_m_s();
  });
}

void compute_fire_type(const Cells& cells, Selection selection, Plane<std::uint8_t>& types) {
  for_each_column(selection.rows, [&](int r) {
    for (int c = 0; c < kTileSide; ++c) types[r][c] = std::uint8_t(Motion(cells.motion[r][c]).type());
  });
}

class Wildfire : public Waking,
                 public Judging,
                 public Condensing,
                 public Commuting,
                 public Watching,
                 public Varying,
                 public Weighing,
                 public Forecasting {
 public:
  static constexpr std::string_view name = "wildfire";

  using Cells = fire::Cells;
  using Far = Message;
  static constexpr std::tuple fields{
      Field{"fire", &Cells::phase},
      Field{"arrival_s", &Cells::arrival_s, Visibility::own, "s"},
      Field{"flame_m", &Cells::flame_m, Visibility::own, "m"},
      Field{"intensity_kw_m", &Cells::intensity_kw_m, Visibility::own, "kW/m"},
      Field{"pm25", &Cells::motion, Visibility::own, "µg/m³", &paint_pm25},
  };
  static constexpr std::tuple computed_fields{
      ComputedField<Cells, float>{"spread_m_min", &compute_spread, "m/min"},
      ComputedField<Cells, std::uint8_t>{"fire_type", &compute_fire_type},
  };
  static constexpr Neighbourhood neighbourhood = Neighbourhood::eight;
  static constexpr TileSize tile_size = TileSize::varying;

  enum { kCells, kBurntCells, kBurningCells, kEmbers, kEmitted, kAirborne, kSettled, kDropped };
  static constexpr std::array totals{
      Total{"cells"},
      Total{"burnt_cells"},
      Total{"burning_cells"},
      Total{"embers"},
      Total{"smoke_emitted_ug"},
      Total{"smoke_airborne_ug"},
      Total{"smoke_settled_ug"},
      Total{"smoke_dropped_ug"},
  };

  explicit Wildfire(const Setup& setup) : Wildfire(setup, read_site(setup)) {}

  std::uint32_t reach() const {
    const double embers = options_.embers.per_hectare > 0 ? options_.embers.farthest_m / options_.cell_m : 0;
    return std::uint32_t(std::max(embers, smoke_.reach(weather_.strongest_wind_m_s()))) + kLongestLeap + kTileSide;
  }

  bool ignites(Square square, Tick tick) { return is_lit(square, tick); }

  /// Any tile may have burnt beyond an observed perimeter.
  bool wakes_all(Tick tick) override { return events_.observes(tick); }

  bool habitable(Square square, Tick /*tick*/) const { return square.x < grid_.width && square.y < grid_.height; }

  std::vector<PageNumber> pages(Square square) const { return behaviour_.pages(square, Front::kMargin); }

  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) {
    const std::string kind = input["kind"].text();
    if (tick >= kNeverMs / options_.tick_ms) {
      input.refuse_if_new("its tick is later than the 49 days that a run can simulate; write ticks, not seconds");
      input.ignore();
      return std::nullopt;
    }
    observation_.forget();
    if (kind == "ignite") return events_.ignite(input, tick);
    if (kind == "observed") return events_.observe(input, tick, parts_);
    if (kind == "firebreak") {
      events_.cut_firebreak(input, tick);
    } else if (kind == "part") {
      parts_.add(input, tick);
    } else if (kind == "wind") {
      speed_limit_.check_live_wind(input["speed_m_s"], weather_);
      change_weather(tick, [&](Milliseconds from_ms) { weather_.turn_wind(input, from_ms); });
    } else if (kind == "lift_wind") {
      change_weather(tick, [&](Milliseconds from_ms) { weather_.lift_wind(from_ms); });
    } else if (kind == "forecast") {
      GriddedNews::is_in(input) ? take_gridded_news(input, tick) : take_news(input, tick);
      speed_limit_.renew_live_wind(options_.start_of(tick));
    } else if (kind == "controls") {
      take_controls(input, tick);
      speed_limit_.renew_live_wind(options_.start_of(tick));
    } else {
      input["kind"].refuse(
          R"(must be "ignite", "firebreak", "wind", "lift_wind", "forecast", "controls" or "observed")");
    }
    return std::nullopt;
  }

  /// A perimeter whose rim cannot burn still says that what it encloses has burnt.
  void judge_input(const Settings& input, Tick tick, const Pages& pages) const override {
    if (input["kind"].text() != "ignite") return;
    std::optional<std::string> cause;
    for (const Ignition& ignition : events_.read_live_ignitions(input, tick)) {
      if (!why_idle(ignition, Part::rim, pages)) return;
      cause = why_idle(ignition, Part::all, pages);
      if (!cause) return;
    }
    input.refuse("starts no fire, because " + cause.value_or("") + "; light it on fuel, or widen it with radius_m");
  }

  std::string_view surveyed_field() const override { return "fire"; }

  bool may_undo(const Settings& input) const override {
    const auto erase = input.find("erase");
    return input["kind"].text() == "observed" && !(erase && erase->flag());
  }

  std::optional<std::string> doubt_about_inputs(Tick tick, const std::function<Survey()>& survey) const override {
    return events_.doubt_about_erasure(tick, survey);
  }

  std::vector<std::string> condense(const Settings& input, std::size_t most_bytes) const override {
    const std::string kind = input["kind"].text();
    if (kind == "forecast")
      return GriddedNews::condense(input, most_bytes, behaviour_.landscape(), weather_.calendar());
    return kind == "observed" ? events_.condense_observation(input, most_bytes) : std::vector<std::string>();
  }

  std::string cancel(const Settings& part, Tick tick) const override { return InputParts::cancellation_of(part, tick); }

  /// Whether new weather can be followed depends on the weather before it.
  bool commutes(const Settings& input) const override {
    const std::string kind = input["kind"].text();
    return kind == "ignite" || kind == "firebreak" || kind == "observed" || kind == "part";
  }

  void check_variation() const override { speed_limit_.check_variation(weather_, options_.start_of(ticks_)); }

  bool changes_weather(const Settings& input) const override {
    const std::string kind = input["kind"].text();
    return kind == "wind" || kind == "lift_wind" || kind == "forecast" || kind == "controls" || kind == "part";
  }

  WeatherReport weather_in(Tick tick) const override {
    tick = std::min(tick, ticks_);
    return weather_.report(options_.start_of(tick), options_.start_of(tick + 1));
  }

  void require_weather(Tick ticks) const override { weather_.require_until(options_.start_of(ticks)); }

  std::string input_for(const WeatherFiles& files, Tick tick) const override {
    return forecast_from(files, options_.start_of(tick), behaviour_.landscape(), weather_);
  }

  bool is_forecast(const Settings& input) const override { return input["kind"].text() == "forecast"; }

  std::span<const NamedPlace> places() const override { return places_.all(); }

  PlaceHistory history(std::size_t place, std::span<const std::byte> memo, Tick tick) const override {
    return Places::history(place, Memo::read(memo).diary, tick);
  }

  std::optional<float> arrival_in(std::size_t place, Point origin, std::span<const std::byte> cells) const override {
    if (cells.size() < offsetof(Cells, arrival_s) + sizeof(Cells::arrival_s)) return std::nullopt;
    return places_.arrival_in(place, origin, reinterpret_cast<const Cells*>(cells.data())->arrival_s);
  }

  Description describe() const {
    const Landscape& landscape = behaviour_.landscape();
    const std::optional<Moment>& start = weather_.calendar().start();
    return {.place = grid_,
            .tick_s = options_.tick_s(),
            .layers = layers(double(ticks_) * options_.tick_s()),
            .backdrop = shaded_relief(landscape.overview(), landscape.place().cell_m, options_.cell_m),
            .inputs = {"ignite", "firebreak", "wind", "lift_wind", "forecast", "observed", "controls"},
            .winds = weather_.describe_winds(),
            .start = start ? std::optional(start->text()) : std::nullopt,
            .edge = landscape.edge(grid_)};
  }

  void step(Tile<Wildfire>& tile, auto vectors) {
    Memo memo = Memo::read(tile.memo());
    smoke_.begin(tile.origin(), options_.start_of(tile.tick()), weather_, memo.air_ug);
    const bool hears_of_fire = take_in_smoke(tile) || is_lit(tile.square(), tile.tick());
    const bool is_of_version_9 = tile.memo().empty() && !tile.was_blank_from(&Cells::motion);
    const bool is_observed = events_.observes(tile.tick());
    if (is_of_version_9) {
      take_over(tile, memo);
      report_anew(tile, memo);
    }
    if (is_observed) put_out_beyond_perimeter(tile, memo);

    const std::uint32_t burnt_before = memo.burnt_cells;
    burning_.begin(memo.alight);
    const bool may_catch = !memo.has_all_burnt() && (hears_of_fire || !memo.waiting.empty());
    const std::uint64_t embers = may_catch ? spread(tile, memo) : 0;
    const bool has_aged = burning_.burn(options_.start_of(tile.tick() + 1) / 1000.0, smoke_,
                                        [&]() -> auto& { return tile.cells().phase; });
    memo.alight = burning_.cells();
    blow(tile, memo);
    const DiaryPieces diary = places_.note(memo.diary, tile.origin(), tile.tick(), memo.haze);

    tile.add(kCells, mark_active(tile.active(), memo, vectors));
    tile.add(kBurntCells, memo.burnt_cells);
    tile.add(kBurningCells, memo.alight.size());
    tile.add(kEmbers, embers);
    memo.keep_with(tile, diary);
    if (!is_of_version_9 && !is_observed && !has_aged && memo.burnt_cells == burnt_before)
      tile.leave_planes_unchanged();
    if (memo.burnt_cells == 0) tile.leave_blank_from(&Cells::motion);
    const bool has_smoke = !memo.haze.ug_m3.empty() || smoke_.account() != SmokeAccount{};
    if (!has_smoke && memo.alight.empty() && memo.waiting.empty() && embers == 0) tile.sleep();
  }

 private:
  enum class Part : std::uint8_t { rim, all };

  static constexpr std::uint32_t kTileCells = kTileSide * kTileSide;
  /// Less than a wrong month, or a day that is taken for the month, would add.
  static constexpr Milliseconds kLongestForesight_ms = 10 * 86'400'000;

  Wildfire(const Setup& setup, const Site& site)
      : ticks_(setup.ticks),
        options_(setup, site.landscape.place().cell_m),
        grid_(divided_into_cells(site.landscape.place(), options_.cell_m)),
        weather_(Weather(setup, options_.fuels, site.landscape.true_north_deg(), site.weather_bands).placed_at(grid_)),
        events_(grid_, options_.tick_ms, weather_.calendar(), setup.edition),
        behaviour_(site.landscape, options_),
        speed_limit_(setup, options_, site.landscape, weather_),
        smoke_(options_, grid_, setup.settings["tick_s"]),
        places_(setup, site.places, site.landscape.place().cell_m / options_.cell_m, grid_),
        burning_(options_) {
    if (site.barriers) events_.add_barriers(*site.barriers, site.landscape.place().cell_m / options_.cell_m, setup);
    if (site.places_file) events_.check_places(*site.places_file, setup);
    const auto ignitions = setup.settings.find("ignitions");
    if (!ignitions) return;
    if (ignitions->is_text()) {
      schedule_imported(site, setup);
      return;
    }
    for (const Settings& ignition : ignitions->list()) {
      events_.require_cells(ignition);
      const Ignition scheduled = events_.schedule_ignition(ignition, 1, 0);
      if (setup.warn) warn_if_idle(scheduled, setup);
    }
  }

  void schedule_imported(const Site& site, const Setup& setup) {
    const double cells_per_plot = site.landscape.place().cell_m / options_.cell_m;
    for (const Ignition& scheduled : events_.schedule_file(site.ignitions.value(), cells_per_plot, setup)) {
      if (setup.warn) warn_if_idle(scheduled, setup);
    }
    for (const Settings& rim : site.earlier_rims ? site.earlier_rims->list() : std::vector<Settings>())
      events_.add_rim_ages(rim);
  }

  void require_timely(const Settings& news, Milliseconds begins_ms, Milliseconds runs_out_ms, Tick tick) const {
    if (runs_out_ms <= options_.start_of(tick))
      news.refuse_if_new("has run out already; correct its dates, or send a newer forecast");
    if (begins_ms > std::uint64_t{options_.start_of(tick)} + kLongestForesight_ms)
      news.refuse_if_new("begins over 10 days from now, so it would change nothing; correct its dates");
  }

  void take_news(const Settings& input, Tick tick) {
    Readings readings = weather_.read_news(input, options_.start_of(tick));
    auto& news = readings.lines;
    require_timely(input["text"], news.begin()->first, news.rbegin()->second.runs_out_ms, tick);
    while (news.size() > 1 && std::next(news.begin())->first <= options_.start_of(tick)) news.erase(news.begin());
    speed_limit_.admit_news(weather_.variation().worst_of(news),
                            weather_.strongest_live_wind_m_s(options_.start_of(tick)), input["text"]);
    change_weather(tick, [&](Milliseconds from_ms) { weather_.revise(readings, from_ms); });
  }

  void take_gridded_news(const Settings& input, Tick tick) {
    const GriddedNews news = GriddedNews::read(input, tick, behaviour_.landscape(), weather_.calendar(), parts_);
    const std::vector<WeatherGrid::Band>& bands = news.grid->bands();
    require_timely(input, bands.front().start_ms, bands.back().runs_out_ms, tick);
    if (bands.back().runs_out_ms <= bands.front().start_ms) input.refuse("has run out by its `from`; correct that");
    change_weather(tick, [&](Milliseconds from_ms) { weather_.revise(news, from_ms, input); });
    behaviour_.refine_zones(news.grid->zone_bits());
    const Milliseconds now_ms = options_.start_of(tick);
    speed_limit_.admit_news(weather_.worst_from(std::max(now_ms, bands.front().start_ms)),
                            weather_.strongest_live_wind_m_s(now_ms), input);
  }

  void take_controls(const Settings& input, Tick tick) {
    change_weather(tick, [&](Milliseconds from_ms) {
      if (!weather_.set_controls(input, options_.fuels, from_ms, weather_.calendar().after_start()))
        input.refuse("give spread_factors, burn_period or both");
    });
    if (const auto factors = input.find("spread_factors"))
      speed_limit_.admit_factors(weather_, options_.start_of(tick), *factors);
  }

  void change_weather(Tick tick, auto&& change) {
    smoke_.expect_wind(options_.start_of(tick), weather_);
    change(options_.start_of(tick));
    behaviour_.forget();
    speed_limit_.forget();
  }

  /// Also wherever the new fire can get within the tick.
  bool is_lit(Square square, Tick tick) {
    if (!habitable(square, tick)) return false;
    if (events_.has_earlier_fire()) square = widened(square, RimAges::kReach);
    if (!events_.ignites(widened(square, Halo::kWidth), tick)) return false;
    return events_.ignites(widened(square, options_.tick_ms / speed_limit_.least_step_ms(weather_, tick)), tick);
  }

  void warn_if_idle(const Ignition& ignition, const Setup& setup) const {
    const Bounds bounds = ignition.shape.bounds();
    const std::string which = "ignition " + std::to_string(ignition.number + 1) + ", around cell (" +
                              std::to_string((bounds.west + bounds.east) / 2) + ", " +
                              std::to_string((bounds.north + bounds.south) / 2) + "), ";
    if (const Tick tick = ignition.at_ms / options_.tick_ms; tick >= ticks_) {
      setup.warn(which + "is due in tick " + std::to_string(tick) + ", but the run ends with tick " +
                 std::to_string(ticks_ - 1) + "; light it earlier, or raise ticks");
      return;
    }
    if (const auto cause = why_idle(ignition, Part::rim, *setup.pages_for_warnings))
      setup.warn(which + "starts no fire, because " + *cause);
  }

  /// Nothing if any cell of that part can burn.
  std::optional<std::string> why_idle(const Ignition& ignition, Part part, const Pages& pages) const {
    Behaviour behaviour = behaviour_;  // The model's own must not keep these pages.
    behaviour.use_pages(pages);
    const Square map{0, 0, kMapSide};
    const Firebreaks::Nearby firebreaks(events_.firebreaks(), map, 0, ignition.at_ms / options_.tick_ms);
    const auto is_on_landscape = [&](Vector at) { return at.x < double(grid_.width) && at.y < double(grid_.height); };
    const auto has_fuel = [&](Vector at) { return is_burnable(behaviour.ground(at).fuel); };
    if (any_cell(ignition, part, map, [&](Vector at) { return has_fuel(at) && !firebreaks.block({at, at}); }))
      return std::nullopt;
    if (any_cell(ignition, part, map, has_fuel)) return "it lies on a barrier or a firebreak";
    return any_cell(ignition, part, map, is_on_landscape) ? "the ground there does not burn"
                                                          : "its rim lies off the landscape";
  }

  bool any_cell(const Ignition& ignition, Part part, Square square, const std::function<bool(Vector)>& holds) const {
    const Square around = widened(square, Firebreaks::kFarthestAside);
    if (!habitable(square, 0) ||
        !(part == Part::rim ? ignition.shape.rim_may_touch(around) : ignition.shape.may_touch(around)))
      return false;
    if (const std::int64_t half = square.side / 2; half >= kTileSide) {
      return std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int quarter) {
        return any_cell(ignition, part, {square.x + quarter % 2 * half, square.y + quarter / 2 * half, half}, holds);
      });
    }
    const Point origin{std::uint32_t(square.x), std::uint32_t(square.y)};
    const Shape::Cover cover = events_.cover(ignition, origin);
    const Mask& cells = part == Part::rim ? cover.rim : cover.all;
    bool any = false;
    for (int r = 0; r < kTileSide && !any; ++r)
      for_each_column(cells[r], [&](int c) { any |= holds(centre_of({origin.x + c, origin.y + r})); });
    return any;
  }

  /// Returns whether anything else has arrived.
  bool take_in_smoke(const Tile<Wildfire>& tile) {
    bool has_more = false;
    for (const auto& arrival : tile.arrivals())
      has_more |= !smoke_.receive(arrival.row(), arrival.column(), arrival.message());
    return has_more;
  }

  void blow(Tile<Wildfire>& tile, Memo& memo) {
    smoke_.blow();
    for (const auto& [to, message] : smoke_.sent()) tile.send(to, message);
    memo.air_ug = smoke_.air_ug();
    memo.haze = smoke_.haze();
    const SmokeAccount& smoke = smoke_.account();
    tile.add(kEmitted, smoke.emitted_ug);
    tile.add(kAirborne, smoke.airborne_ug);
    tile.add(kSettled, smoke.settled_ug);
    tile.add(kDropped, smoke.dropped_ug);
  }

  /// A tile of storage version 9 has no memo, and its neighbours remember nothing of it. Its planes say all.
  [[gnu::noinline]] void take_over(Tile<Wildfire>& tile, Memo& memo) {
    Cells& cells = tile.cells();
    cells.motion = {};
    if (tile.was_blank_from(&Cells::phase)) return;
    begin_fire(tile, memo);
    Mask alight{};
    for (int r = 0; r < kTileSide; ++r) {
      for (int c = 0; c < kTileSide; ++c) {
        alight[r] |= std::uint64_t{cells.phase[r][c] >= kSmouldering} << c;
      }
    }
    burning_.begin({});
    set_alight(tile, alight, [&](Vector at, int r, int c) {
      const double arrival_ms = std::min<double>(cells.arrival_s[r][c] * 1000.0, options_.start_of(tile.tick()));
      return behaviour_.front_m_s(at, cells.intensity_kw_m[r][c], Milliseconds(arrival_ms));
    });
    still_alight_.assign(burning_.cells().begin(), burning_.cells().end());
    memo.alight = still_alight_;
  }

  /// First takes in what has arrived, which is of the fire as it was. The front then judges the paths.
  [[gnu::noinline]] void put_out_beyond_perimeter(Tile<Wildfire>& tile, Memo& memo) {
    begin_fire(tile, memo);
    arrived_.clear();
    for (const Waiting& waiting : memo.waiting) arrived_.add(waiting);
    take_in_fire(tile);
    arrived_.erase_if([&](const Waiting& waiting) { return !halo_.is_unburnt(waiting); });
    still_waiting_.assign(arrived_.begin(), arrived_.end());
    memo.waiting = still_waiting_;
    observation_.put_out(tile.origin(), halo_);
    erased_ms_.assign(halo_.erased_ms().begin(), halo_.erased_ms().end());
    memo.erased_ms = erased_ms_;
    const Mask kept = Halo::burnt_cells(halo_.rows());
    note_burnt(tile, kept, memo);
    if (tile.was_blank_from(&Cells::phase)) return;
    Cells& cells = tile.cells();
    for (int r = 0; r < kTileSide; ++r) for_each_column(~kept[r], [&](int c) { cells.erase(r, c); });
    still_alight_.assign(memo.alight.begin(), memo.alight.end());
    std::erase_if(still_alight_, [&](const Alight& cell) { return cells.phase[cell.row][cell.column] == kUnburnt; });
    memo.alight = still_alight_;
  }

  /// Forgets what has burnt around the tile, and tells the tiles there of all that has burnt in it.
  [[gnu::noinline]] void report_anew(Tile<Wildfire>& tile, Memo& memo) {
    halo_.begin(tile.origin(), {});
    for (int r = 0; r < kTileSide && !tile.was_blank_from(&Cells::phase); ++r) {
      for (int c = 0; c < kTileSide; ++c) {
        if (tile.cells().phase[r][c] != kUnburnt) halo_.burn({tile.origin().x + c, tile.origin().y + r});
      }
    }
    note_burnt(tile, {}, memo);
  }

  /// The cell of a path or a report may be in the halo.
  void take_in_fire(const Tile<Wildfire>& tile) {
    const Point origin = tile.origin();
    for (const auto& arrival : tile.arrivals()) {
      const Message message = arrival.message();
      const Point to{origin.x + arrival.column(), origin.y + arrival.row()};
      if (message.kind() == Kind::path) {
        const auto path = std::bit_cast<Path>(message);
        const Point cell = Halo::cell_of({to, path.beyond()});
        arrived_.add({path, std::int16_t(cell.x - origin.x), std::int16_t(cell.y - origin.y)});
      } else if (message.kind() == Kind::report) {
        const auto report = std::bit_cast<Report>(message);
        halo_.receive(Halo::cell_of({to, report.beyond}), report);
      }
    }
  }

  template <class T>
  static void send_to_halos(Tile<Wildfire>& tile, Point cell, const T& message, std::uint32_t deepest = Halo::kWidth) {
    for (const auto [to, beyond] : Halo::addresses_of(cell)) {
      if (Halo::depth_of({to, beyond}) > deepest) continue;
      // Setting the field of a copy would make the processor wait for that write.
      const auto mark = std::bit_cast<simd::Sse2::Lanes>(T::mark_of(beyond));
      tile.send(to, std::bit_cast<Message>(std::bit_cast<simd::Sse2::Lanes>(message) | mark));
    }
  }

  void begin_fire(const Tile<Wildfire>& tile, const Memo& memo) {
    behaviour_.begin_step(tile.pages(), weather_, weather_.at(options_.start_of(tile.tick())));
    observation_.begin_step(events_, options_, tile.tick());
    halo_.begin(tile.origin(), memo.unburnt, memo.erased_ms);
    if (memo.has_all_burnt()) halo_.burn_all();
  }

  /// Returns how many embers the tile has thrown.
  std::uint64_t spread(Tile<Wildfire>& tile, Memo& memo) {
    const Point origin = tile.origin();
    begin_fire(tile, memo);
    const Mask burnt_before = Halo::burnt_cells(halo_.rows());
    arrived_.clear();
    if (!events_.observes(tile.tick())) take_in_fire(tile);

    Front front(options_, behaviour_, speed_limit_, events_, observation_, weather_, tile.tick(), origin, tile.cells(),
                halo_, paths_);
    front.receive(memo.waiting);
    front.receive(arrived_);
    if (events_.ignites(widened(tile.square(), kTileSide), tile.tick())) schedule_ignitions(tile, front);
    front.advance();

    for (const Letter& letter : paths_.letters) {
      if (std::max(letter.to.x - origin.x, letter.to.y - origin.y) >= kTileSide)
        tile.send(letter.to, std::bit_cast<Message>(letter.path));
      send_to_halos(tile, letter.to, letter.path, speed_limit_.most_steps_in_tick());
    }
    if (weather_will_change(tile.tick())) tile.expect_cost(front.cost_of_new_weather());
    memo.waiting = paths_.waiting;
    note_burnt(tile, burnt_before, memo);
    set_alight(tile, front.caught().cells,
               [&](Vector /*at*/, int r, int c) { return Motion(tile.cells().motion[r][c]).front_m_s(); });
    return front.caught().embers;
  }

  /// Soon enough that the balancer should prepare for it.
  bool weather_will_change(Tick tick) const {
    constexpr Tick kForesight = 100;
    const Tick next = weather_.next_line_ms(options_.start_of(tick)) / options_.tick_ms;
    return next <= tick + kForesight && next < ticks_;
  }

  /// The tile's own come first, as they may leave it nothing to burn.
  void schedule_ignitions(const Tile<Wildfire>& tile, Front& front) const {
    for (const int dy : {0, -kTileSide, kTileSide}) {
      for (const int dx : {0, -kTileSide, kTileSide}) {
        const Point origin{tile.origin().x + dx, tile.origin().y + dy};
        const Square square{origin.x, origin.y, kTileSide};
        if (!habitable(square, tile.tick())) continue;
        for (const Ignition* ignition : events_.ignitions(square, tile.tick())) front.schedule(*ignition, origin);
      }
    }
  }

  /// Tells the memo and the tiles around of the cells that have burnt. A tile that is all burnt still follows its halo,
  /// as an observation may put its cells out.
  void note_burnt(Tile<Wildfire>& tile, const Mask& before, Memo& memo) const {
    constexpr std::uint32_t kHalf = Halo::kWidth;
    const Mask burnt = Halo::burnt_cells(halo_.rows());
    memo.burnt_cells = count(burnt);
    memo.unburnt = halo_.is_partly_burnt() ? halo_.rows() : std::span<const Halo::Row>();
    if (memo.has_all_burnt()) memo.waiting = {};
    if (burnt == before) return;
    for (const std::uint32_t left : {0U, kHalf}) {
      const auto unburnt = [&](const Mask& cells, std::uint32_t row) { return ~std::uint32_t(cells[row] >> left); };
      for (std::uint32_t top = 0; top < kTileSide;) {
        Report alike{.unburnt = unburnt(burnt, top), .rows = 1};
        if (alike.unburnt != unburnt(before, top)) {
          while ((top + alike.rows) % kHalf != 0 && unburnt(burnt, top + alike.rows) == alike.unburnt) ++alike.rows;
          send_to_halos(tile, {tile.origin().x + left, tile.origin().y + top}, alike);
        }
        top += alike.rows;
      }
    }
  }

  void set_alight(Tile<Wildfire>& tile, const Mask& alight, auto&& front_m_s) {
    const Cells& cells = tile.cells();
    for (int r = 0; r < kTileSide; ++r) {
      for_each_column(alight[r], [&](int c) {
        const Vector at = centre_of({tile.origin().x + c, tile.origin().y + r});
        burning_.add({cells.arrival_s[r][c], burning_.crossing_s(front_m_s(at, r, c)), std::uint8_t(r), std::uint8_t(c),
                      behaviour_.ground(at).fuel, cells.phase[r][c]});
      });
    }
  }

  /// The cells that have burnt, or show smoke. Returns how many they are.
  template <class Vectors>
  int mark_active(Mask& active, const Memo& memo, Vectors /*vectors*/) {
    if (memo.burnt_cells == kTileCells || memo.haze.covers_every_cell()) {
      active.fill(UINT64_MAX);
      return kTileCells;
    }
    active = memo.unburnt.empty() ? Mask{} : Halo::burnt_cells(memo.unburnt);
    if (memo.haze.ug_m3.empty()) return int(memo.burnt_cells);
    if (brush_.across != memo.haze.across || brush_.down != memo.haze.down) brush_.fit(memo.haze, {});
    memo.haze.paint(brush_, memo.haze.mark_covered(brush_, active), [&](int r, int west, const Haze::Run& run) {
      std::uint64_t clear = 0;
      for (int c = 0; c < Haze::kRun; c += Vectors::kLanes) {
        typename Vectors::Lanes bits;  // Those of positive floats are in their order.
        simd::load(&run[c], bits);
        clear |= Vectors::below(bits, std::bit_cast<std::uint32_t>(1.0F)) << c;
      }
      active[r] |= std::uint64_t{std::uint16_t(~clear)} << west;
    });
    return count(active);
  }

  Tick ticks_;
  Options options_;
  Georeference grid_;
  Weather weather_;
  InputParts parts_;
  Events events_;
  Observation observation_;
  Behaviour behaviour_;
  SpeedLimit speed_limit_;  ///< before the smoke, as the tick that its refusal names suits both
  Smoke smoke_;
  Places places_;
  Haze::Brush brush_;

  // For the tile that is being stepped.
  Burning burning_;
  Halo halo_;
  Front::Lists paths_;
  List<Waiting> arrived_;
  std::vector<Alight> still_alight_;
  std::vector<Waiting> still_waiting_;
  std::vector<Milliseconds> erased_ms_;
};

}  // namespace
}  // namespace tickgrid::models::fire

tickgrid::ModelEntry tickgrid::models::wildfire() { return model<fire::Wildfire>(); }
