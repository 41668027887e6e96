tidegate_component(enforce LINK tidegate_base)
