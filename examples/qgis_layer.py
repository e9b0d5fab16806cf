"""Adds Tidewater's records to QGIS as a layer. Run it in QGIS's Python console, or on its own."""
import os

from qgis.core import QgsApplication, QgsDataSourceUri, QgsProject, QgsVectorLayer

standalone = QgsApplication.instance() is None
if standalone:
    app = QgsApplication([], False)
    app.initQgis()

source = QgsDataSourceUri()
source.setParam("url", os.environ.get("TIDEWATER_URL", "http://127.0.0.1:8080") + "/ogc")
source.setParam("typename", "occurrences")
if token := os.environ.get("TIDEWATER_API_TOKEN"):
    source.setUsername("qgis")
    source.setPassword(token)

layer = QgsVectorLayer(source.uri(False), "Tidewater", "OAPIF")
if not layer.isValid():
    raise RuntimeError("no layer: is `tidewater serve --api` running?")
QgsProject.instance().addMapLayer(layer)
print(sum(1 for _ in layer.getFeatures()), "features, with the fields", layer.fields().names())

if standalone:
    app.exitQgis()
