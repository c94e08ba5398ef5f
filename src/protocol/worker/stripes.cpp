#include "protocol/worker/stripes.hpp"

#include <isa-l/erasure_code.h>

#include <array>
#include <map>

namespace tickgrid::protocol {

Copyset stores_for_stripes(const CheckpointOrder& order, std::string_view machine, std::size_t width) {
  std::map<StoreId, StoreLocation> all;
  for (const Copyset& stores : order.copysets) {
    for (const StoreLocation& store : stores) all[store.id] = store;
  }
  auto at = std::ranges::find_if(all, [&](const auto& one) { return one.second.machine == machine; });
  if (width == 0 || at == all.end() || all.size() < width + 2) return {};
  Copyset ring;
  while (ring.size() < width + 2) {
    ring.push_back(at->second);
    if (++at == all.end()) at = all.begin();
  }
  return ring;
}

Bytes parity_of(std::span<const Bytes> chunks) {
  unsigned char one = 1;
  std::array<unsigned char, 32> table;
  ec_init_tables(1, 1, &one, table.data());
  const std::size_t size = std::ranges::max(chunks, {}, &Bytes::size).size();
  Buffer parity;
  auto* sum = static_cast<unsigned char*>(std::memset(parity.extend(size), 0, size));
  for (const Bytes& chunk : chunks) {
    auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(chunk.data()));
    ec_encode_data_update(int(chunk.size()), 1, 1, 0, table.data(), data, &sum);
  }
  return parity.share();
}

}  // namespace tickgrid::protocol
