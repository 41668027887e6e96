// The `tidegate` program: the nodes and the operator's commands.
#include "cli/command_line.h"

int main(int argc, char** argv) { return tidegate::run_command_line(argc, argv, nullptr); }
