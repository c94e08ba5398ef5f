#include "world/drive.hpp"

namespace tickgrid::sim {

void Drive::submit(DiskRequest request, std::function<void(DiskResult)> done) {
  under_way_.emplace(++submitted_, std::move(request));
  timeline_.after(added_delay + random_.scale(100us, slowest_request),
                  [this, number = submitted_, done = std::move(done)] {
                    if (const auto due = under_way_.extract(number)) done(perform(due.mapped()));
                  });
}

void Drive::interrupt() {
  for (const auto& [number, request] : std::exchange(under_way_, {})) {
    if (random_.one_in(3))
      perform(request);
    else if (request.kind == DiskRequest::Kind::write && health == Health::good && !dead && random_.one_in(2))
      cached_[request.file] = request.bytes;
  }
}

std::vector<std::string> Drive::open() {
  for (const auto& [name, bytes] : std::exchange(cached_, {})) {
    durable_[name] = bytes;
    on_change(name, true);
  }
  std::vector<std::string> names;
  for (const auto& [name, bytes] : durable_) names.push_back(name);
  return names;
}

void Drive::overwrite(Files files) {
  durable_ = std::move(files);
  cached_.clear();
}

u64 Drive::free_bytes() const {
  if (health == Health::full) return 0;
  if (capacity == std::numeric_limits<u64>::max()) return capacity;
  u64 free = capacity;
  for (const auto& [name, bytes] : durable_) free -= std::min<u64>(free, bytes.size());
  return free;
}

DiskResult Drive::perform(const DiskRequest& request) {
  DiskResult result = change_or_read(request);
  result.free_bytes = std::min(result.free_bytes, free_bytes());
  return result;
}

DiskResult Drive::change_or_read(const DiskRequest& request) {
  const std::string& file = request.file;
  const bool is_read = request.kind == DiskRequest::Kind::read;
  if (is_read ? (dead || unreadable) && file.ends_with(".chunk") : dead) return {request.id, "input/output error"};
  switch (request.kind) {
    case DiskRequest::Kind::read:
      for (const Files* files : {&cached_, &durable_})
        if (const auto found = files->find(file); found != files->end()) return {request.id, {}, false, found->second};
      return {request.id, "no such file", true};
    case DiskRequest::Kind::remove:
      cached_.erase(file);
      if (durable_.erase(file) > 0) on_change(file, false);
      break;
    case DiskRequest::Kind::write:
      if (health == Health::full || request.bytes.size() > free_bytes())
        return {.id = request.id, .error = "no space left on device", .free_bytes = 0};
      if (health == Health::failing_fsync) {
        cached_[file] = request.bytes;
        return {request.id, "fsync: input/output error"};
      }
      cached_.erase(file);
      durable_[file] = request.bytes;
      on_change(file, true);
      break;
  }
  return {request.id};
}

}  // namespace tickgrid::sim
