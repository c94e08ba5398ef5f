// What is kept in etcd, and in a store's files.
#include <boost/mp11/algorithm.hpp>

#include "fuzz/fuzz.hpp"
#include "protocol/codec.hpp"
#include "protocol/store/files.hpp"

namespace tickgrid::fuzz {
namespace {

using Stored = boost::mp11::mp_list<protocol::Head, protocol::Entry, protocol::RunImage, protocol::Input,
                                    protocol::ArchiveRef, protocol::Archive, protocol::LogPosition>;

template <class T>
std::optional<T> try_decode(std::string_view bytes) try {
  return protocol::decode<T>(bytes);
} catch (const Violation&) {
  return std::nullopt;
}

}  // namespace

std::vector<std::string> seeds() {
  std::vector<std::string> values{protocol::chunk_file_name({}), std::string(protocol::witness_file({}).text()),
                                  std::string(protocol::begin_chunk_file({}, 0).share().text())};
  boost::mp11::mp_for_each<Stored>([&](const auto& value) { values.push_back(protocol::encode(value)); });
  return values;
}

void try_input(std::string_view input) {
  boost::mp11::mp_for_each<Stored>([&]<class T>(const T&) {
    const std::optional<T> value = try_decode<T>(input);
    ensure(!value || protocol::encode(protocol::decode<T>(protocol::encode(*value))) == protocol::encode(*value),
           "a value changed by being stored again");
  });
  const std::optional<protocol::ChunkKey> key = protocol::parse_chunk_file_name(input);
  ensure(!key || protocol::chunk_file_name(*key) == input, "two file names stand for one chunk");
  protocol::chunk_file_damage({}, std::as_bytes(std::span(input)));
  protocol::parse_witness_file(std::as_bytes(std::span(input)));
}

}  // namespace tickgrid::fuzz
