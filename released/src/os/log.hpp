// The process's log: a line of JSON on stderr for each event, with time, level, role, id, event and text. TICKGRID_LOG
// names the lowest level that is written: debug, info (the default), warning or error.
#pragma once

#include <string>
#include <string_view>

#include "protocol/state_machine.hpp"

namespace tickgrid::os {

/// Sets the `role` and `id` of all later lines.
void name_process(std::string_view role, u32 id);

/// For any thread. It never waits for stderr: if that falls far behind, lines are dropped, and a later line says so.
void write_log(protocol::LogEvent::Level level, std::string_view event, std::string_view text);

/// For events that an outsider can cause at will. Each event gets at most one line in five seconds, which also says how
/// many were suppressed.
void write_log_rate_limited(protocol::LogEvent::Level level, std::string_view event, std::string_view text);

/// Waits, though not for long, until every line is written. It also happens at a normal exit.
void flush_log();

}  // namespace tickgrid::os
