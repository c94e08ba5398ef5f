// A message's head, or a schedule update's body. Whatever is accepted must survive being passed on.
#include <boost/mp11/algorithm.hpp>

#include "fuzz/fuzz.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::fuzz {

std::vector<std::string> seeds() {
  std::vector<std::string> heads;
  const auto add = [&](auto message) { heads.push_back(protocol::encode_message(std::move(message)).head); };
  boost::mp11::mp_for_each<protocol::Message>(add);
  add(protocol::LogUpdate{.image = protocol::RunImage{}, .entries = {protocol::Entry{}}});
  add(protocol::ScheduleUpdate{.pace = protocol::Pace{}});
  heads.emplace_back(protocol::encode_delta(
                         {.image = protocol::ScheduleImage{}, .entries = {{.changes = {protocol::ScheduleChange{}}}}})
                         .text());
  add(protocol::ChunkAssignment{.chunks = {protocol::ChunkRef{}}, .stores = {{.address = "host:1"}}});
  return heads;
}

void try_input(std::string_view input) {
  protocol::decode_delta(Bytes::copy_of(input));
  const std::optional<protocol::Message> message = protocol::decode_message(input, {});
  if (!message) return;
  const std::string head = protocol::encode_message(*message).head;
  ensure(protocol::encode_message(protocol::decode_message(head, {}).value()).head == head,
         "a message changed on its way");
}

}  // namespace tickgrid::fuzz
