find_library(CSV_LIBRARY csv REQUIRED)
tidegate_component(csv LINK tidegate_base tidegate_config ${CSV_LIBRARY})
