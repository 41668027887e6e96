#include "admin/description.h"

#include <fmt/format.h>

#include <fstream>
#include <regex>
#include <valijson/adapters/nlohmann_json_adapter.hpp>
#include <valijson/schema.hpp>
#include <valijson/schema_parser.hpp>
#include <valijson/validator.hpp>

#include "absl/strings/ascii.h"

namespace tidegate {
namespace {

using nlohmann::json;

json follow(const json& item) {
  if (!item.contains("$ref")) return item;
  return api_description().at(json::json_pointer(item["$ref"].get<std::string>().substr(1)));
}

const json* operation_of(const http::Request& request) {
  static const std::regex placeholder(R"(\{\w+\})");
  const std::string method = absl::AsciiStrToLower(request.method);
  for (const auto& [pattern, operations] : api_description().at("paths").items()) {
    const std::regex path(std::regex_replace(pattern, placeholder, "[^/]+"));
    if (std::regex_match(request.path, path) && operations.contains(method)) return &operations[method];
  }
  return nullptr;
}

std::string departure(const json& content, const std::string& body) {
  if (!content.contains("application/json")) return "";
  json root = {{"allOf", {content["application/json"].at("schema")}},
               {"components", api_description().at("components")}};
  valijson::Schema schema;
  valijson::SchemaParser().populateSchema(valijson::adapters::NlohmannJsonAdapter(root), schema);
  const json value = json::parse(body);
  valijson::ValidationResults results;
  if (valijson::Validator().validate(schema, valijson::adapters::NlohmannJsonAdapter(value), &results))
    return "";
  return fmt::format("{}: {}", fmt::join(results.begin()->context, ""), results.begin()->description);
}

std::string departure_of_request(const json& operation, const http::Request& request) {
  http::Fields undescribed = request.query;
  for (const json& parameter : operation.value("parameters", json::array())) {
    undescribed.erase(follow(parameter).at("name").get<std::string>());
  }
  if (!undescribed.empty()) return "no parameter " + undescribed.begin()->first;
  return request.body.empty() ? "" : departure(operation.at("requestBody").at("content"), request.body);
}

}  // namespace

const json& api_description() {
  static const json description =
      json::parse(std::ifstream(TIDEGATE_SOURCE_DIR "/src/operating/admin/openapi.json"));
  return description;
}

std::string departure_from_description(const http::Request& request, const http::Response& response) {
  const json* operation = operation_of(request);
  if (operation == nullptr) return "no such operation";
  const bool success = response.status < 400;
  const json content =
      follow(operation->at("responses").at(success ? std::to_string(response.status) : "default"))
          .at("content");
  if (!content.contains(response.content_type.substr(0, response.content_type.find(';')))) {
    return "no answer of type " + response.content_type;
  }
  const std::string of_answer =
      response.content_type == "application/json" ? departure(content, response.body) : "";
  return of_answer + (success ? departure_of_request(*operation, request) : "");
}

}  // namespace tidegate
