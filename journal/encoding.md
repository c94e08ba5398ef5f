# Messages are plain structs, sent as MessagePack

The plan was protobuf. But the state machines pass these values around all day, and generated classes would have cost them
distinct id types, `std::variant`, and designated initialisers, or else a second set of structs and the code to convert.
What protobuf offers in return is fields that can be added compatibly, and we refuse a peer of another build anyway.

So a message is an aggregate, Boost.PFR walks its members, and msgpuck reads and writes them as MessagePack, which any
language can inspect. Bulk bytes follow the encoded head and are never copied. Stored values start with a version.

msgpack-cxx was the first choice, and cannot be installed beside Boost 1.81 on Debian 12. msgpuck turned out better: it
streams, so a false length allocates nothing.
