find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(nlohmann_json REQUIRED)
tidegate_component(http LINK tidegate_base Boost::headers OpenSSL::SSL nlohmann_json::nlohmann_json Threads::Threads)
