#include "http/amendment_box.hpp"

#include <fmt/format.h>

#include "base/hash.hpp"
#include "http/formats/json.hpp"
#include "http/formats/views.hpp"

namespace tickgrid::http {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRequest = ".request";
constexpr std::string_view kVerdict = ".verdict";
constexpr std::string_view kBar = "no-orders";

/// Each file has a line, and then a text.
std::pair<std::string, std::string> parts_of(const std::string& file) {
  const std::size_t end = file.find('\n');
  return {file.substr(0, end), file.substr(end + 1)};
}

void remove_if_there(const Path& file) {
  std::error_code ignored;
  fs::remove(file, ignored);
}

}  // namespace

u64 AmendmentRequest::hash() const { return hash_pair(hash_text(run), hash_text(body)); }

AmendmentVerdict AmendmentVerdict::of(const protocol::Superseded& superseded) {
  return {.text = json_text(superseded_json(superseded))};
}

Path AmendmentBox::file_of(u64 hash, std::string_view extension) const {
  return folder_ / fmt::format("{:016x}{}", hash, extension);
}

void AmendmentBox::submit(const AmendmentRequest& request) const {
  const u64 hash = request.hash();
  remove_if_there(file_of(hash, kVerdict));
  os::replace_file(file_of(hash, kRequest), request.run + '\n' + request.body, os::Durability::transient);
}

std::optional<AmendmentVerdict> AmendmentBox::take_verdict(u64 hash) const {
  if (std::error_code absent; fs::exists(file_of(hash, kRequest), absent)) return std::nullopt;
  const std::optional<std::string> file = os::read_file(file_of(hash, kVerdict));
  if (!file) return AmendmentVerdict{503, "what came of the amendment is not known; send the same request again"};
  remove_if_there(file_of(hash, kVerdict));
  auto [status, text] = parts_of(*file);
  return AmendmentVerdict{unsigned(std::stoul(status)), std::move(text)};
}

void AmendmentBox::withdraw(u64 hash) const { remove_if_there(file_of(hash, kRequest)); }

bool AmendmentBox::bars_orders() const {
  std::error_code absent;
  return fs::exists(folder_ / kBar, absent);
}

void AmendmentBox::bar_orders(bool bars) const {
  if (bars)
    os::replace_file(folder_ / kBar, "", os::Durability::transient);
  else
    remove_if_there(folder_ / kBar);
}

void AmendmentBox::clear() const {
  fs::remove_all(folder_);
  os::create_private_folder(folder_);
}

std::optional<AmendmentRequest> AmendmentBox::next() const {
  std::error_code absent;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_, absent)) {
    const auto file = entry.path().extension() == kRequest ? os::read_file(entry.path()) : std::nullopt;
    if (!file) continue;
    auto [run, body] = parts_of(*file);
    return AmendmentRequest{std::move(run), std::move(body)};
  }
  return std::nullopt;
}

void AmendmentBox::answer(u64 hash, const AmendmentVerdict& verdict) const {
  try {
    os::replace_file(file_of(hash, kVerdict), fmt::format("{}\n{}", verdict.status, verdict.text),
                     os::Durability::transient);
  } catch (const UserError&) {  // NOLINT(bugprone-empty-catch): the gateway then says that it does not know
  }
  withdraw(hash);
}

bool AmendmentBox::holds_verdict(u64 hash) const {
  std::error_code absent;
  return fs::exists(file_of(hash, kVerdict), absent);
}

}  // namespace tickgrid::http
