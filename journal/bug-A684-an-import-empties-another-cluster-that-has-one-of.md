# A684. `import --overwrite` empties another cluster that has one of the config's addresses

**Open.**
