#include "protocol/codec.hpp"

#include <fmt/format.h>
#include <msgpuck.h>

#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <utility>

#include "base/hash.hpp"
#include "protocol/essentials.hpp"
#include "protocol/excerpt.hpp"
#include "protocol/roles.hpp"

namespace tickgrid::protocol {
namespace {

template <class T, template <class...> class Template>
constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
constexpr bool is_a<Template<Arguments...>, Template> = true;

/// How many members a struct has in kPlainStorageVersion, or alternatives a variant. Later members are left out while
/// they have their defaults.
template <class T>
constexpr std::size_t kPlainSize = SIZE_MAX;
template <>
constexpr std::size_t kPlainSize<MetadataChange> = 23;
template <>
constexpr std::size_t kPlainSize<Head> = 12;
template <>
constexpr std::size_t kPlainSize<StoreHeartbeat> = 16;
template <>
constexpr std::size_t kPlainSize<Build> = 3;
template <>
constexpr std::size_t kPlainSize<Input> = 3;
template <>
constexpr std::size_t kPlainSize<Alarm> = 1;
template <>
constexpr std::size_t kPlainSize<Commanded> = 5;
template <>
constexpr std::size_t kPlainSize<Retirement> = 2;
template <>
constexpr std::size_t kPlainSize<WitnessChange> = 0;
template <>
constexpr std::size_t kPlainSize<FollowsClock> = 0;
template <>
constexpr std::size_t kPlainSize<History> = 4;
template <>
constexpr std::size_t kPlainSize<Parting> = 0;
template <>
constexpr std::size_t kPlainSize<Founding> = 2;
template <>
constexpr std::size_t kPlainSize<CheckpointChunk> = 3;
template <>
constexpr std::size_t kPlainSize<CheckpointOrder> = 5;
template <>
constexpr std::size_t kPlainSize<Cutover> = 6;
template <>
constexpr std::size_t kPlainSize<Beginning> = 2;
template <>
constexpr std::size_t kPlainSize<Excerpt> = 6;
template <>
constexpr std::size_t kPlainSize<RunMetadata> = 29;
template <>
constexpr std::size_t kPlainSize<Origin> = 2;
template <>
constexpr std::size_t kPlainSize<Superseded> = 4;
template <>
constexpr std::size_t kPlainSize<Retention> = 1;
template <>
constexpr std::size_t kPlainSize<Manifest> = 5;

/// The version that a value needs if it has those later members. It never changes, since entries are hashed as encoded.
template <class T>
constexpr u32 kLaterVersion = 11;
template <>
constexpr u32 kLaterVersion<Input> = 12;
template <>
constexpr u32 kLaterVersion<Cutover> = 14;
template <>
constexpr u32 kLaterVersion<CheckpointChunk> = 13;
template <>
constexpr u32 kLaterVersion<CheckpointOrder> = 13;
template <>
constexpr u32 kLaterVersion<Commanded> = 12;
template <>
constexpr u32 kLaterVersion<WitnessChange> = 15;
template <>
constexpr u32 kLaterVersion<FollowsClock> = 15;
template <>
constexpr u32 kLaterVersion<History> = 15;
template <>
constexpr u32 kLaterVersion<Parting> = 15;
template <>
constexpr u32 kLaterVersion<Origin> = 14;
template <>
constexpr u32 kLaterVersion<Superseded> = 15;
template <>
constexpr u32 kLaterVersion<Retention> = 14;
template <>
constexpr u32 kLaterVersion<Manifest> = 14;
template <>
constexpr u32 kLaterVersion<MetadataChange> = 15;

/// For a struct that has later members, and has gained still more in version 15: how many it had before.
template <class T>
constexpr std::size_t kSizeBefore15 = SIZE_MAX;
template <>
constexpr std::size_t kSizeBefore15<Beginning> = 3;
template <>
constexpr std::size_t kSizeBefore15<CheckpointOrder> = 6;
template <>
constexpr std::size_t kSizeBefore15<Excerpt> = 8;
template <>
constexpr std::size_t kSizeBefore15<Origin> = 3;
template <>
constexpr std::size_t kSizeBefore15<Manifest> = 6;

class Writer {
 public:
  u32 version_needed() const { return version_needed_; }
  std::string take() { return std::move(text_); }

  template <class T>
  void write(const T& value) {
    if constexpr (std::is_same_v<T, Bytes>) {
      put(mp_encode_nil);
    } else if constexpr (std::is_enum_v<T>) {
      write(raw(value));
    } else if constexpr (std::is_same_v<T, Duration>) {
      write(value.count());
    } else if constexpr (std::is_same_v<T, bool>) {
      put(mp_encode_bool, value);
    } else if constexpr (std::is_same_v<T, double>) {
      put(mp_encode_double, value);
    } else if constexpr (std::is_integral_v<T>) {
      std::cmp_less(value, 0) ? put(mp_encode_int, value) : put(mp_encode_uint, value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      put(mp_encode_strl, value.size());
      text_ += value;
    } else if constexpr (is_a<T, std::optional>) {
      put(mp_encode_array, value ? 1 : 0);
      if (value) write(*value);
    } else if constexpr (is_a<T, std::variant>) {
      put(mp_encode_array, 2);
      write(value.index());
      if (value.index() >= kPlainSize<T>) need_later_version<T>();
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else if constexpr (std::ranges::range<T>) {
      put(mp_encode_array, value.size());
      for (const auto& element : value) write(element);
    } else {
      write_struct(value);
    }
  }

 private:
  template <class T>
  void need_later_version() {
    static_assert(kLaterVersion<T> <= kStorageVersion);
    version_needed_ = std::max(version_needed_, kLaterVersion<T>);
  }

  template <class T>
  static std::string later_members(const T& value, std::size_t first = kPlainSize<T>) {
    Writer writer;
    boost::pfr::for_each_field(value, [&](const auto& member, std::size_t index) {
      if (index >= first) writer.write(member);
    });
    return writer.take();
  }

  template <class T>
  void write_struct(const T& value) {
    std::size_t members = boost::pfr::tuple_size_v<T>;
    if constexpr (kPlainSize<T> != SIZE_MAX) {
      if (later_members(value) == later_members(T{})) {
        members = kPlainSize<T>;
      } else {
        need_later_version<T>();
      }
    }
    if constexpr (constexpr std::size_t kBefore = kSizeBefore15<T>; kBefore != SIZE_MAX) {
      if (later_members(value, kBefore) == later_members(T{}, kBefore)) {
        members = std::min(members, kBefore);
      } else {
        version_needed_ = std::max(version_needed_, 15U);
      }
    }
    put(mp_encode_array, members);
    boost::pfr::for_each_field(value, [&](const auto& member, std::size_t index) {
      if (index < members) this->write(member);
    });
  }

  void put(auto encoder, auto... value) {
    std::array<char, 9> item;
    text_.append(item.data(), encoder(item.data(), value...));
  }

  std::string text_;
  u32 version_needed_ = kPlainStorageVersion;
};

/// Treats its input as untrusted, and allocates memory only for elements that are really present.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : at_(bytes.data()), end_(at_ + bytes.size()) {}

  template <class T>
  bool next_into(T& value) {
    try {
      read(value);
      return true;
    } catch (const Malformed&) {
      return false;
    }
  }

  template <class T>
  std::optional<T> next() {
    std::optional<T> value(std::in_place);
    if (!next_into(*value)) value.reset();
    return value;
  }

  bool finished() const { return at_ == end_; }
  /// From now on a struct may lack its last members, which keep their defaults.
  void allow_older_structs() { allows_older_structs_ = true; }

 private:
  struct Malformed : std::exception {};

  static void require(bool holds) {
    if (!holds) throw Malformed();
  }

  bool next_is(mp_type type) const { return at_ < end_ && mp_typeof(*at_) == type; }

  void require_scalar(mp_type type) const {
    const char* probe = at_;
    require(next_is(type) && mp_check(&probe, end_) == 0);
  }

  std::size_t array(std::size_t least, std::size_t most) {
    require(next_is(MP_ARRAY) && mp_check_array(at_, end_) <= 0);
    const std::size_t size = mp_decode_array(&at_);
    require(least <= size && size <= most);
    return size;
  }

  template <std::integral T>
  T integer() {
    const auto narrow = [](auto wide) {
      require(std::in_range<T>(wide));
      return static_cast<T>(wide);
    };
    const bool negative = next_is(MP_INT);
    require_scalar(negative ? MP_INT : MP_UINT);
    return negative ? narrow(mp_decode_int(&at_)) : narrow(mp_decode_uint(&at_));
  }

  std::string text() {
    require(next_is(MP_STR) && mp_check_strl(at_, end_) <= 0);
    const std::size_t size = mp_decode_strl(&at_);
    require(std::cmp_less_equal(size, end_ - at_));
    return {std::exchange(at_, at_ + size), size};
  }

  template <class T>
  void read(T& value) {
    if constexpr (std::is_same_v<T, Bytes>) {
      require_scalar(MP_NIL);
      mp_decode_nil(&at_);
    } else if constexpr (std::is_enum_v<T>) {
      value = T{integer<std::underlying_type_t<T>>()};
    } else if constexpr (std::is_same_v<T, Duration>) {
      value = Duration{integer<i64>()};
    } else if constexpr (std::is_same_v<T, bool>) {
      require_scalar(MP_BOOL);
      value = mp_decode_bool(&at_);
    } else if constexpr (std::is_same_v<T, double>) {
      require_scalar(MP_DOUBLE);
      value = mp_decode_double(&at_);
    } else if constexpr (std::is_integral_v<T>) {
      value = integer<T>();
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = text();
    } else if constexpr (is_a<T, std::optional>) {
      if (array(0, 1) == 1) read(value.emplace());
    } else if constexpr (is_a<T, std::variant>) {
      array(2, 2);
      const auto index = integer<std::size_t>();
      require(index < std::variant_size_v<T>);
      boost::mp11::mp_with_index<std::variant_size_v<T>>(index,
                                                         [&](auto i) { this->read(value.template emplace<i>()); });
    } else if constexpr (is_a<T, std::vector>) {
      for (std::size_t left = array(0, SIZE_MAX); left > 0; --left) read(value.emplace_back());
    } else if constexpr (std::ranges::range<T>) {
      array(value.size(), value.size());
      for (auto& element : value) read(element);
    } else {
      read_struct(value);
    }
  }

  template <class T>
  void read_struct(T& value) {
    constexpr std::size_t kMembers = boost::pfr::tuple_size_v<T>;
    const std::size_t stored = array(allows_older_structs_ ? 0 : std::min(kMembers, kPlainSize<T>), kMembers);
    boost::pfr::for_each_field(value, [&](auto& member, std::size_t index) {
      if (index < stored) this->read(member);
    });
    // Version 9 had one shard for each worker, with the same number.
    if constexpr (std::is_same_v<T, Member>) {
      if (stored < kMembers) value.shard = ShardId{raw(value.id)};
    }
  }

  const char* at_;
  const char* end_;
  bool allows_older_structs_ = false;
};

Bytes* body_of(Message& message) {
  if (auto* relay = std::get_if<Relay>(&message)) {
    auto* frame = std::get_if<Frame>(&relay->message);
    return frame != nullptr ? &frame->batches : nullptr;
  }
  if (auto* frame = std::get_if<Frame>(&message)) return &frame->batches;
  if (auto* update = std::get_if<ScheduleUpdate>(&message)) return &update->delta;
  if (auto* part = std::get_if<ChunkPart>(&message)) return &part->bytes;
  if (auto* part = std::get_if<ReplayPart>(&message)) return &part->batches;
  if (auto* part = std::get_if<QueryPart>(&message)) return &part->rows;
  if (auto* probe = std::get_if<Probe>(&message)) return &probe->padding;
  if (auto* reply = std::get_if<PageReply>(&message)) return &reply->packed;
  if (auto* piece = std::get_if<PieceReply>(&message)) return &piece->bytes;
  if (auto* parcel = std::get_if<Parcel>(&message)) return &parcel->body;
  return nullptr;
}

}  // namespace

std::string describe_unreadable_storage(u64 version) {
  return fmt::format("format {}, and this build reads only formats {} to {}", version, kOldestStorageVersion,
                     kStorageVersion);
}

EncodedMessage encode_message(Message message) {
  Writer head;
  head.write<MessageVariant>(message);
  Bytes* body = body_of(message);
  return {head.take(), body != nullptr ? std::move(*body) : Bytes{}};
}

std::optional<Message> decode_message(std::string_view head, Bytes body) {
  Reader reader(head);
  Message message;
  if (!reader.next_into<MessageVariant>(message) || !reader.finished()) return std::nullopt;
  if (Bytes* slot = body_of(message)) {
    *slot = std::move(body);
  } else if (!body.empty()) {
    return std::nullopt;
  }
  return message;
}

WrappedMessage wrap(Message message) {
  EncodedMessage encoded = encode_message(std::move(message));
  return {std::move(encoded.head), std::string(encoded.body.text())};
}

std::optional<Message> unwrap(const WrappedMessage& wrapped) {
  return decode_message(wrapped.head, wrapped.body.empty() ? Bytes{} : Bytes::copy_of(wrapped.body));
}

Bytes encode_delta(const ScheduleDelta& delta) {
  Writer writer;
  writer.write(delta);
  const auto text = std::make_shared<const std::string>(writer.take());
  return {text, std::as_bytes(std::span(*text))};
}

ScheduleDelta decode_delta(const Bytes& bytes) {
  if (bytes.empty()) return {};
  return Reader(bytes.text()).next<ScheduleDelta>().value_or(ScheduleDelta{});
}

template <class Stored>
std::string encode(const Stored& value) {
  Writer writer;
  writer.write(kStorageVersion);
  writer.write(value);
  std::string bytes = writer.take();
  static_assert(kStorageVersion < 128, "a version takes one byte");
  bytes.front() = char(writer.version_needed());
  return bytes;
}

template <class Stored>
Stored decode(std::string_view bytes) {
  Reader reader(bytes);
  const auto version = reader.next<u32>();
  if (version && !can_read_storage(*version))
    throw Violation("the run was stored in " + describe_unreadable_storage(*version));
  if (version < kPlainStorageVersion) reader.allow_older_structs();
  auto value = version ? reader.next<Stored>() : std::nullopt;
  ensure(value && reader.finished(), "a stored value is damaged");
  if constexpr (std::is_same_v<Stored, Entry>) {
    if (version < kPlainStorageVersion) value->stored_hash = hash_text(bytes);
  }
  return std::move(*value);
}

#define TICKGRID_STORED(Type)               \
  template std::string encode(const Type&); \
  template Type decode(std::string_view)

TICKGRID_STORED(Head);
TICKGRID_STORED(Entry);
TICKGRID_STORED(RunImage);
TICKGRID_STORED(Input);
TICKGRID_STORED(ArchiveRef);
TICKGRID_STORED(Archive);
TICKGRID_STORED(LogPosition);
TICKGRID_STORED(Manifest);
TICKGRID_STORED(Lineage);
TICKGRID_STORED(History);
TICKGRID_STORED(RefusedInput);
TICKGRID_STORED(TickRecord);
TICKGRID_STORED(Beginning);
TICKGRID_STORED(Excerpt);

}  // namespace tickgrid::protocol
