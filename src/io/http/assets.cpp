// The files that are built into the program. cmake/Web.cmake makes them.
#include "io/http/handlers.hpp"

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

/// The page may hold an operator's token, so it loads nothing from elsewhere, and nobody may frame it.
constexpr const char* kPolicy =
    "default-src 'self'; img-src 'self' blob: data:; font-src data:; style-src 'self' 'unsafe-inline'; frame-ancestors "
    "'none'";

Task<Response> asset(const char* content_type, std::string_view text) {
  Response response{.content_type = content_type, .body = {nullptr, std::as_bytes(std::span(text))}};
  response.headers.emplace_back("Content-Security-Policy", kPolicy);
  co_return response;
}

}  // namespace

Task<Response> get_page(Services&, const Request&) { return asset("text/html; charset=utf-8", kTickgridPage); }
Task<Response> get_script(Services&, const Request&) {
  return asset("text/javascript; charset=utf-8", kTickgridScript);
}
Task<Response> get_style(Services&, const Request&) { return asset("text/css; charset=utf-8", kTickgridStyle); }
Task<Response> get_openapi(Services&, const Request&) { return asset("application/json", kTickgridOpenApi); }

}  // namespace tickgrid::http
