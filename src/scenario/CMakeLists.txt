tidegate_component(scenario LINK tidegate_base)
