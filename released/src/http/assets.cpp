// The files that are built into the program. cmake/Web.cmake makes them.
#include <fmt/format.h>

#include "http/handlers.hpp"

// Defines `name` as a C string with the file's contents.
#define TICKGRID_EMBED(name, path)   \
  asm(".pushsection .rodata\n" #name \
      ":\n"                          \
      ".incbin \"" path              \
      "\"\n"                         \
      ".byte 0\n.popsection");       \
  extern "C" [[gnu::visibility("hidden")]] const char name[]

TICKGRID_EMBED(kTickgridPage, TICKGRID_WEB_SOURCE "/index.html");
TICKGRID_EMBED(kTickgridOpenApi, TICKGRID_WEB_SOURCE "/openapi.json");
TICKGRID_EMBED(kTickgridScript, TICKGRID_WEB_BUILD "/map.js");
TICKGRID_EMBED(kTickgridStyle, TICKGRID_WEB_BUILD "/map.css");

namespace tickgrid::http {
namespace {

/// The page may hold an operator's token, so it talks only to the cluster's gateways, and nobody may frame it.
std::string policy_for(const Services& services) {
  return fmt::format(
      "default-src 'self'; connect-src 'self' {}; img-src 'self' blob: data:; font-src data:; "
      "style-src 'self' 'unsafe-inline'; frame-ancestors 'none'",
      fmt::join(services.other_gateways, " "));
}

Task<Response> asset(const Services& services, const char* content_type, std::string_view text) {
  Response response{.content_type = content_type, .body = {nullptr, std::as_bytes(std::span(text))}};
  response.headers.emplace_back("Content-Security-Policy", policy_for(services));
  co_return response;
}

}  // namespace

Task<Response> get_page(Services& services, const Request&) {
  return asset(services, "text/html; charset=utf-8", kTickgridPage);
}
Task<Response> get_script(Services& services, const Request&) {
  return asset(services, "text/javascript; charset=utf-8", kTickgridScript);
}
Task<Response> get_style(Services& services, const Request&) {
  return asset(services, "text/css; charset=utf-8", kTickgridStyle);
}
Task<Response> get_openapi(Services& services, const Request&) {
  return asset(services, "application/json", kTickgridOpenApi);
}

}  // namespace tickgrid::http
