#include "monitor/status_page.h"

#include <string_view>

#include "monitor/page_files.h"

namespace tidegate::monitor {
namespace {

void add_file(http::Router& router, const std::string& path, const char* type, std::string_view content) {
  router.add(
      {"GET", path, http::Access::kPublic, [type, content](const http::Request&, const http::Reply& reply) {
         reply({.content_type = std::string(type) + "; charset=utf-8",
                .body = std::string(content),
                .headers = {
                    {"content-security-policy",
                     "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'"}}});
       }});
}

}  // namespace

void add_status_page(http::Router& router) {
  for (const auto& [name, content] : kPageFiles) {
    if (name.ends_with(".html")) {
      add_file(router, "/", "text/html", content);
    } else {
      add_file(router, "/page/" + std::string(name), name.ends_with(".css") ? "text/css" : "text/javascript",
               content);
    }
  }
}

}  // namespace tidegate::monitor
