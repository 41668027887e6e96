#include "cli/reference.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "absl/strings/str_replace.h"
#include "base/excerpt.h"

namespace tidegate {
namespace {

struct Command {
  std::string words;  // Such as "tidegate cluster up".
  const CLI::App* app;
};

std::vector<const CLI::App*> visible_subcommands(const CLI::App& app) {
  return app.get_subcommands([](const CLI::App* command) { return !command->get_group().empty(); });
}

// With their other names.
std::vector<std::string> subcommand_names(const CLI::App& app) {
  std::vector<std::string> names;
  for (const CLI::App* child : visible_subcommands(app)) {
    names.push_back(child->get_name());
    names.insert(names.end(), child->get_aliases().begin(), child->get_aliases().end());
  }
  return names;
}

// Each command comes before its subcommands.
void list_commands(const Command& command, std::vector<Command>& commands) {
  commands.push_back(command);
  for (const std::string& name : subcommand_names(*command.app)) {
    list_commands({command.words + " " + name, command.app->get_subcommand(name)}, commands);
  }
}

std::vector<Command> all_commands(const CLI::App& app) {
  std::vector<Command> commands;
  list_commands({app.get_name(), &app}, commands);
  return commands;
}

void print_completion(const CLI::App& app) {
  fmt::print("_tidegate() {{\n  local -A next=(\n");
  for (const Command& command : all_commands(app)) {
    std::string choices;
    for (const std::string& name : subcommand_names(*command.app)) choices += name + " ";
    for (const CLI::Option* option : command.app->get_options()) {
      for (const std::string& name : option->get_lnames()) choices += "--" + name + " ";
    }
    fmt::print("    ['{}']='{}'\n", command.words, choices);
  }
  fmt::print("{}", R"(  )
  local command=tidegate word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ -n ${next["$command $word"]-} ]] && command+=" $word"
  done
  # With nothing typed, a command that has no subcommands falls back on file names.
  [[ ${next[$command]} == --* && ${COMP_WORDS[COMP_CWORD]} != -* ]] && return
  mapfile -t COMPREPLY < <(compgen -W "${next[$command]}" -- "${COMP_WORDS[COMP_CWORD]}")
}
complete -o default -F _tidegate tidegate
)");
}

// The leading \& keeps text that starts with a dot or a quote from being read as a request.
std::string roff(const std::string& text) {
  return "\\&" + absl::StrReplaceAll(text, {{"\\", "\\e"}, {"-", "\\-"}, {"\n", "\n.br\n\\&"}});
}

void print_option(const CLI::Option& option) {
  const bool takes_value = option.nonpositional() && option.get_items_expected_max() > 0;
  std::string purpose = option.get_description();
  if (option.get_required()) purpose += " (required)";
  if (!option.get_default_str().empty()) purpose += " (default: " + option.get_default_str() + ")";
  fmt::print(".TP\n\\fB{}\\fR{}\n{}\n", roff(option.get_name(false, true)),
             takes_value ? " \\fIVALUE\\fR" : "", roff(purpose));
}

void print_manual(const CLI::App& app) {
  fmt::print(".TH TIDEGATE 1 \"\" \"{}\"\n.SH NAME\ntidegate \\- distributed bandwidth limiter\n",
             app.version());
  fmt::print(".SH SYNOPSIS\n\\fBtidegate\\fR \\fICOMMAND\\fR [\\fIOPTIONS\\fR]\n");
  fmt::print(".SH DESCRIPTION\n{}\n.SH COMMANDS\n", roff(app.get_description()));
  for (const Command& command : all_commands(app)) {
    if (command.app == &app) continue;
    fmt::print(".SS {}\n{}\n", roff(command.words), roff(command.app->get_description()));
    for (const CLI::Option* option : command.app->get_options()) {
      if (option != command.app->get_help_ptr()) print_option(*option);
    }
  }
  fmt::print(
      ".SH FILES\n.TP\n/etc/tidegate/region.json\nThe region's configuration.\n"
      ".TP\n/var/lib/tidegate\nEach node's data.\n.TP\n/usr/share/doc/tidegate\nThe full documentation.\n");
}

// CLI11 says only that a subcommand is required, even when it was given a misspelt one.
std::string describe_failure(const CLI::App* app, const CLI::Error& error) {
  const CLI::App* reached = app;
  while (!reached->get_subcommands().empty()) reached = reached->get_subcommands().front();
  const std::vector<std::string> names = subcommand_names(*reached);
  if (names.empty()) return CLI::FailureMessage::simple(app, error);
  const std::vector<std::string> rest = app->remaining(/*recurse=*/true);
  return fmt::format("tidegate: {}use one of {}\n",
                     rest.empty() ? "" : fmt::format("there is no command {}; ", excerpt(rest.front())),
                     fmt::join(names, ", "));
}

}  // namespace

void add_reference_commands(CLI::App& app) {
  app.failure_message(describe_failure);
  app.add_subcommand("completion", "Print the completion script for bash")->callback([&app] {
    print_completion(app);
  });
  app.add_subcommand("manual", "Print the manual page, for `man -l -`")->callback([&app] {
    print_manual(app);
  });
}

}  // namespace tidegate
