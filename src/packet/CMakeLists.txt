tidegate_component(packet LINK tidegate_base)
