"""Correlated failures of machines in three zones, under a checked load. Start it with bin/zone-failures."""
