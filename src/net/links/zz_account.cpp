#pragma GCC diagnostic ignored "-Wmissing-declarations"
#pragma GCC diagnostic ignored "-Wshadow"
#include <boost/core/demangle.hpp>
#include <boost/mp11.hpp>
#include <cstdio>
#include <map>
#include <unistd.h>
#include "net/links/common.hpp"
namespace tickgrid::net {
static std::string name_of(std::size_t i) {
  return boost::mp11::mp_with_index<std::variant_size_v<protocol::MessageVariant>>(i, [](auto n) {
    std::string s = boost::core::demangle(typeid(std::variant_alternative_t<n, protocol::MessageVariant>).name());
    return s.substr(s.rfind(':') + 1); });
}
void account(const Address& self, const Address& to, protocol::Lane lane, const protocol::Message& m) {
  static const char* dir = getenv("TG_ACCOUNT");
  if (!dir) return;
  static FILE* f = [&] { FILE* f = fopen((std::string(dir) + "/" + self).c_str(), "w"); setvbuf(f, nullptr, _IOFBF, 2048); return f; }();
  std::string k = name_of(m.index()); std::size_t bytes = 0;
  if (auto* p = std::get_if<protocol::Parcel>(&m)) {
    bytes = p->head.size() + p->body.size();
    k = p->kind == protocol::Parcel::Kind::probe ? "P:probe" : p->kind == protocol::Parcel::Kind::acks_only ? "P:acks" : p->head.size() > 1 && p->head[0] == '\x92' && p->head[1] < 50 && p->head[1] >= 0 ? "P:" + name_of(p->head[1]) : "P:rest";
    if (p->from != self) k += "/passed"; else if (p->to != to) k += "/viahub";
  }
  fprintf(f, "%.4f %s %d %s %zu\n", clock_now().time_since_epoch().count() / 1e9, to.c_str(), int(lane), k.c_str(), bytes);
}
}
