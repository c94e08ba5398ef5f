// A message's head, or a bulletin's body. Whatever is accepted must survive being passed on.
#include <boost/mp11/algorithm.hpp>

#include "fuzz/fuzz.hpp"
#include "protocol/codec.hpp"

namespace tickgrid::fuzz {

std::vector<std::string> seeds() {
  std::vector<std::string> heads;
  const auto add = [&](auto message) { heads.push_back(encode_message(std::move(message)).head); };
  boost::mp11::mp_for_each<Message>(add);
  add(Feed{.image = RunImage{}, .entries = {Entry{}}});
  add(Bulletin{.pace = Pace{}});
  heads.emplace_back(encode_news({.image = ScheduleImage{}, .updates = {{.changes = {ScheduleChange{}}}}}).text());
  add(Keep{.chunks = {ChunkRef{}}, .stores = {{.address = "host:1"}}});
  return heads;
}

void try_input(std::string_view input) {
  decode_news(Bytes::copy_of(input));
  const std::optional<Message> message = decode_message(input, {});
  if (!message) return;
  const std::string head = encode_message(*message).head;
  ensure(encode_message(decode_message(head, {}).value()).head == head, "a message changed on its way");
}

}  // namespace tickgrid::fuzz
