// A surface fire and its smoke on a real landscape. docs/wildfire.md says what is modelled and what is not.
#include "bundled.hpp"
#include "tickgrid/model.hpp"
#include "wildfire/appearance.hpp"
#include "wildfire/burning.hpp"
#include "wildfire/front.hpp"
#include "wildfire/smoke.hpp"
#include "wildfire/speed_limit.hpp"

namespace tickgrid::models::fire {
namespace {

Georeference divided_into_cells(Georeference place, double cell_m) {
  const auto cells = [&](std::int64_t plots) {
    return std::int64_t(std::ceil(double(plots) * place.cell_m / cell_m - 1e-6));
  };
  place.width = cells(place.width);
  place.height = cells(place.height);
  place.cell_m = cell_m;
  return place;
}

/// The cells of a row whose value is at least `least`.
template <class T>
std::uint64_t at_least(const std::array<T, kTileSide>& row, T least) {
  std::array<char, kTileSide> flags;
  for (int c = 0; c < kTileSide; ++c) flags[c] = char(row[c] >= least ? -1 : 0);
  std::uint64_t cells = 0;
  for (int c = 0; c < kTileSide; c += sizeof(__m128i)) {
    __m128i some;
    simd::load(&flags[c], some);
    cells |= std::uint64_t(_mm_movemask_epi8(some)) << c;
  }
  return cells;
}

class Wildfire {
 public:
  static constexpr std::string_view name = "wildfire";

  using Cells = fire::Cells;
  using Far = Message;
  static constexpr std::tuple fields{
      Field{"fire", &Cells::phase},
      Field{"arrival_s", &Cells::arrival_s, Visibility::own, "s"},
      Field{"flame_m", &Cells::flame_m, Visibility::own, "m"},
      Field{"intensity_kw_m", &Cells::intensity_kw_m, Visibility::own, "kW/m"},
      Field{"pm25", &Cells::pm25_ug_m3, Visibility::own, "µg/m³"},
  };
  static constexpr Neighbourhood neighbourhood = Neighbourhood::eight;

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
    return std::uint32_t(std::max(embers, smoke_.reach(weather_.strongest_wind_m_s()))) + Front::kLongestLeap +
           kTileSide;
  }

  /// Also wherever the new fire can get within the tick.
  bool ignites(Square square, Tick tick) {
    if (!habitable(square, tick) || !events_.ignites(widened(square, Halo::kWidth), tick)) return false;
    return events_.ignites(widened(square, options_.tick_ms / speed_limit_.least_step_ms(weather_, tick)), tick);
  }

  bool habitable(Square square, Tick /*tick*/) const { return square.x < grid_.width && square.y < grid_.height; }

  std::vector<PageNumber> pages(Square square) const { return behaviour_.pages(square, Front::kMargin); }

  std::optional<IgnitionSite> add_input(const Settings& input, Tick tick) {
    const std::string kind = input["kind"].text();
    if (kind == "ignite") return events_.ignite(input, tick);
    if (kind == "firebreak") {
      events_.cut_firebreak(input, tick);
    } else if (kind == "wind") {
      turn_wind(input, tick);
    } else {
      input["kind"].refuse(R"(must be "ignite", "firebreak" or "wind")");
    }
    return std::nullopt;
  }

  Description describe() const {
    const Landscape& landscape = behaviour_.landscape();
    const std::optional<Moment>& start = weather_.calendar().start();
    return {.place = grid_,
            .tick_s = options_.tick_s(),
            .layers = layers(double(ticks_) * options_.tick_s()),
            .backdrop = shaded_relief(landscape.overview(), landscape.place().cell_m, options_.cell_m),
            .inputs = {"ignite", "firebreak", "wind"},
            .winds = weather_.describe_winds(),
            .start = start ? std::optional(start->text()) : std::nullopt,
            .edge = landscape.edge(grid_)};
  }

  void step(Tile<Wildfire>& tile) {
    const Period present = weather_.at(options_.start_of(tile.tick()));
    behaviour_.begin_step(tile.pages(), weather_, present);
    smoke_.begin(tile.origin(), options_.start_of(tile.tick()), weather_);
    const News news = take_in_smoke(tile);
    const bool fire_arrives = news.paths || ignites(tile.square(), tile.tick());
    const Catch caught = fire_arrives ? spread(tile) : Catch{};
    const bool may_have_burnt = fire_arrives || !tile.was_blank_from(&Cells::phase);
    const int burning = may_have_burnt ? burn(tile, caught.cells) : 0;
    if (fire_arrives || (news.wants_reports && may_have_burnt)) report(tile, fire_arrives);
    smoke_.blow();

    for (const auto& [to, puff] : smoke_.puffs()) tile.send(to, std::bit_cast<Message>(puff));
    const bool only_scar = show(tile, may_have_burnt);
    const SmokeAccount& smoke = smoke_.account();
    tile.add(kBurningCells, burning);
    tile.add(kEmbers, caught.embers);
    tile.add(kEmitted, smoke.emitted_ug);
    tile.add(kAirborne, smoke.airborne_ug);
    tile.add(kSettled, smoke.settled_ug);
    tile.add(kDropped, smoke.dropped_ug);
    if (only_scar && burning == 0 && caught.embers == 0 && smoke == SmokeAccount{}) tile.sleep();
  }

 private:
  Wildfire(const Setup& setup, const Site& site)
      : ticks_(setup.ticks),
        options_(setup, site.landscape.place().cell_m),
        grid_(divided_into_cells(site.landscape.place(), options_.cell_m)),
        weather_(setup, site.landscape.true_north_deg()),
        events_(grid_, options_.tick_ms, weather_.calendar()),
        behaviour_(site.landscape, options_),
        speed_limit_(setup, options_, site.landscape, weather_),
        smoke_(options_, grid_, setup.settings["tick_s"]) {
    const auto ignitions = setup.settings.find("ignitions");
    if (!ignitions) return;
    if (ignitions->is_text()) {
      schedule_imported(*ignitions, site, setup);
      return;
    }
    for (const Settings& ignition : ignitions->list()) {
      events_.require_cells(ignition);
      schedule(ignition, 1, setup);
    }
  }

  void schedule(const Settings& ignition, double cells_per_unit, const Setup& setup) {
    const Ignition scheduled = events_.schedule_ignition(ignition, cells_per_unit);
    if (setup.warn) warn_if_idle(scheduled, setup);
  }

  void schedule_imported(const Settings& path, const Site& site, const Setup& setup) try {
    for (const Settings& ignition : site.ignitions.value().list())
      schedule(ignition, site.landscape.place().cell_m / options_.cell_m, setup);
  } catch (const UserError& error) {
    throw UserError(std::string(error.what()) + " (that ignition is in " + path.text() + ")");
  }

  void turn_wind(const Settings& input, Tick tick) {
    speed_limit_.check_live_wind(input["speed_m_s"], weather_);
    smoke_.expect_wind(options_.start_of(tick), weather_);
    weather_.turn_wind(input, options_.start_of(tick));
    behaviour_.forget();
    speed_limit_.forget();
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
    Behaviour behaviour = behaviour_;  // The model's own must not keep these pages.
    behaviour.use_pages(*setup.pages_for_warnings);
    if (!has_fuel_at_rim(ignition.shape, {0, 0, kMapSide}, behaviour)) {
      setup.warn(which + "starts no fire, because the ground there does not burn");
    }
  }

  bool has_fuel_at_rim(const Shape& shape, Square square, Behaviour& behaviour) const {
    if (!habitable(square, 0) || !shape.rim_may_touch(square)) return false;
    if (const std::int64_t half = square.side / 2; half >= kTileSide) {
      return std::ranges::any_of(std::array{0, 1, 2, 3}, [&](int quarter) {
        return has_fuel_at_rim(shape, {square.x + quarter % 2 * half, square.y + quarter / 2 * half, half}, behaviour);
      });
    }
    const Point origin{std::uint32_t(square.x), std::uint32_t(square.y)};
    const Mask rim = shape.cover(origin).rim;
    bool has_fuel = false;
    for (int r = 0; r < kTileSide; ++r) {
      for_each_column(rim[r], [&](int c) {
        has_fuel |= find_fuel_model(behaviour.ground(centre_of({origin.x + c, origin.y + r})).fuel) != nullptr;
      });
    }
    return has_fuel;
  }

  /// What else has arrived.
  struct News {
    bool paths = false;
    bool wants_reports = false;
  };

  News take_in_smoke(const Tile<Wildfire>& tile) {
    News news;
    for (const auto& arrival : tile.arrivals()) {
      const Message message = arrival.message();
      if (message.kind() == Kind::puff) smoke_.receive(std::bit_cast<Puff>(message));
      news.paths |= message.kind() == Kind::path;
      news.wants_reports |= message.kind() == Kind::report && std::bit_cast<Report>(message).wants_reports != 0;
    }
    return news;
  }

  /// Calls receive(cell, message) for each arrival of that kind, whose cell may be in the halo.
  template <class T>
  static void for_each_arrival(const Tile<Wildfire>& tile, Kind kind, auto&& receive) {
    for (const auto& arrival : tile.arrivals()) {
      if (arrival.message().kind() != kind) continue;
      const auto message = std::bit_cast<T>(arrival.message());
      const Point to{tile.origin().x + arrival.column(), tile.origin().y + arrival.row()};
      receive(Halo::cell_of({to, message.beyond}), message);
    }
  }

  static void send_to_halos(Tile<Wildfire>& tile, Point cell, auto message) {
    for (const auto [to, beyond] : Halo::addresses_of(cell)) {
      message.beyond = beyond;
      tile.send(to, std::bit_cast<Message>(message));
    }
  }

  Catch spread(Tile<Wildfire>& tile) {
    Halo halo(tile.origin());
    for_each_arrival<Report>(tile, Kind::report, [&](Point cell, Report heard) { halo.receive(cell, heard); });
    Front front(options_, behaviour_, speed_limit_, events_, weather_, tile.tick(), tile.origin(), tile.cells(), halo);
    for_each_arrival<Path>(tile, Kind::path, [&](Point cell, Path path) { front.receive(cell, path); });
    for (const int dy : {-kTileSide, 0, kTileSide}) {
      for (const int dx : {-kTileSide, 0, kTileSide}) {
        const Point origin{tile.origin().x + dx, tile.origin().y + dy};
        const Square square{origin.x, origin.y, kTileSide};
        if (!habitable(square, tile.tick())) continue;
        for (const Ignition* ignition : events_.ignitions(square, tile.tick())) front.schedule(*ignition, origin);
      }
    }
    front.advance();
    for (const Letter& letter : front.letters()) {
      tile.send(letter.to, std::bit_cast<Message>(letter.path));
      send_to_halos(tile, letter.to, letter.path);
    }
    return front.caught();
  }

  /// Tells the tiles around which cells are unburnt.
  static void report(Tile<Wildfire>& tile, bool wants_reports) {
    constexpr std::uint32_t kHalf = Halo::kWidth;
    Mask unburnt;
    for (int r = 0; r < kTileSide; ++r) unburnt[r] = ~at_least<std::uint8_t>(tile.cells().phase[r], kBurnt);
    for (const std::uint32_t left : {0U, kHalf}) {
      for (std::uint32_t top = 0; top < kTileSide;) {
        Report alike{.unburnt = std::uint32_t(unburnt[top] >> left), .rows = 1, .wants_reports = wants_reports};
        while ((top + alike.rows) % kHalf != 0 && std::uint32_t(unburnt[top + alike.rows] >> left) == alike.unburnt)
          ++alike.rows;
        if (wants_reports || alike.unburnt != UINT32_MAX) {
          send_to_halos(tile, {tile.origin().x + left, tile.origin().y + top}, alike);
        }
        top += alike.rows;
      }
    }
  }

  /// Ages the cells that are alight, and returns how many still are. One that has just caught shows as flaming.
  int burn(Tile<Wildfire>& tile, const Mask& caught) {
    Cells& cells = tile.cells();
    const double before_s = options_.start_of(tile.tick()) / 1000.0;
    const double now_s = options_.start_of(tile.tick() + 1) / 1000.0;
    int burning = 0;
    for (int r = 0; r < kTileSide; ++r) {
      for_each_column(at_least<std::uint8_t>(cells.phase[r], kSmouldering), [&](int c) {
        const Ground ground = behaviour_.ground(centre_of({tile.origin().x + c, tile.origin().y + r}));
        const auto arrival_ms = Milliseconds(std::min<double>(cells.arrival_s[r][c], now_s) * 1000);
        const double front_m_s = behaviour_.front_m_s(ground.fuel, cells.intensity_kw_m[r][c], arrival_ms);
        const Burning cell(*find_fuel_model(ground.fuel), front_m_s, options_);
        const bool is_new = (caught[r] >> c & 1) != 0;
        const double age_s = now_s - cells.arrival_s[r][c];
        smoke_.emit(r, c, cell.emitted_ug(is_new ? 0 : before_s - cells.arrival_s[r][c], age_s));
        if (!is_new) cells.phase[r][c] = cell.phase(age_s);
        burning += cells.phase[r][c] != kBurnt ? 1 : 0;
      });
    }
    return burning;
  }

  /// Paints the smoke and counts the cells. Returns whether there is no smoke.
  bool show(Tile<Wildfire>& tile, bool may_have_burnt) const {
    Cells& cells = tile.cells();
    std::uint64_t any_smoke = 0;
    int burnt = 0;
    for (int r = 0; r < kTileSide; ++r) {
      tile.look_ahead<sizeof cells.pm25_ug_m3>(r);
      smoke_.paint(r, cells.pm25_ug_m3[r]);
      const std::uint64_t smoke = at_least<std::uint16_t>(cells.pm25_ug_m3[r], 1);
      const std::uint64_t fire = may_have_burnt ? at_least<std::uint8_t>(cells.phase[r], kBurnt) : 0;
      tile.active()[r] = smoke | fire;
      any_smoke |= smoke;
      burnt += std::popcount(fire);
    }
    tile.add(kCells, count(tile.active()));
    tile.add(kBurntCells, burnt);
    if (burnt == 0) tile.leave_blank_from(&Cells::phase);
    return any_smoke == 0;
  }

  Tick ticks_;
  Options options_;
  Georeference grid_;
  Weather weather_;
  Events events_;
  Behaviour behaviour_;
  SpeedLimit speed_limit_;  ///< before the smoke, as the tick that its refusal names suits both
  Smoke smoke_;
};

}  // namespace
}  // namespace tickgrid::models::fire

tickgrid::ModelEntry tickgrid::models::wildfire() { return model<fire::Wildfire>(); }
