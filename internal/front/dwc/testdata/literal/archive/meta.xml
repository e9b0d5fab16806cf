<archive>
 <core rowType="Event" dateFormat="DDMMYYYY"><files><location>events.csv</location></files><id index="0"/>
  <field index="0" term="eventID"/><field index="1" term="eventDate"/></core>
 <extension rowType="Occurrence"><files><location>catch.csv</location></files><coreId index="0"/>
  <field index="1" term="scientificName"/></extension>
</archive>
