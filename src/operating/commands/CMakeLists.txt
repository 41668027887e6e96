find_package(CLI11 REQUIRED)
tidegate_component(commands LINK tidegate_client tidegate_consensus CLI11::CLI11)
