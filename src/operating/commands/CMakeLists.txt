find_package(CLI11 REQUIRED)
tidegate_component(commands LINK tidegate_client CLI11::CLI11)
